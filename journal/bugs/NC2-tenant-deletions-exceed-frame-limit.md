# NC2: after about 870,000 deleted tenants, no node could join

Status: fixed

- **Found by** an independent test of the core.
- **Symptom.** A restarted node never became ready, and every read was `unavailable`.
- **Cause.** The welcome holds all settings in one frame, a deleted name stays in them for good, and a frame was limited to 64 MiB.
- **Fix.** An authenticated peer's frame may be as large as its length field allows, 4 GiB. With 900,000 deleted names of 63 bytes, a restarted node served its key.
- **Limit.** The settings still grow by each deleted name, and every new connection gets all of them. Nothing larger was measured.
- **Test.** `node_joins_a_store_whose_settings_exceed_64_mib`.
