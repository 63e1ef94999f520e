//! Writes a store with deleted segments, six epochs, closed windows, images, state runs, split shards, skipped
//! txids, settings and an unindexed tail.

use std::time::Duration;

use futures::future::join_all;
use logkv_compute::Session;
use logkv_protocol::v1;
use tokio::time::sleep;

use crate::cluster::{Cluster, INITIAL_RETENTION, read_settings_version};
use crate::fixture::{Commit, Expected, Fixture};

pub const TENANTS: [&str; 3] = ["acme", "fleet", "shop"];
/// On both sides of the size up to which the index stores a value in its entry.
const VALUE_LENGTHS: [usize; 3] = [0, 10, 80];
/// Longer than the index's flush interval.
const ROUND_INTERVAL: Duration = Duration::from_secs(7);
/// Enough flushes for a merge and an image.
const LAST_ROUND_COUNT: usize = 12;
/// More txids than all other writes of a fixture take.
pub const MIN_SKIP: u64 = 1000;
const RETENTION: Duration = Duration::from_secs(1800);
/// Longer than the snapshot interval at [`RETENTION`], and than a request ID is valid.
pub const IDLE_DURATION: Duration = Duration::from_secs(140);

pub async fn generate_fixture() -> Fixture {
    let (mut cluster, mut commits) = (Cluster::create(&<_>::default(), 0).await, Vec::new());
    cluster.has_small_limits = true;
    let (mut sequencer, _) = cluster.start_sequencer("sequencer-1");
    let (_node, admin) = cluster.start_ready_node().await;
    write_round(&admin, &mut commits).await;
    // The first epoch expires entirely, and so does a gap in the txids.
    sequencer.kill_process();
    (sequencer, _) = cluster.start_sequencer("sequencer-2");
    write_round(&admin, &mut commits).await;
    sleep(3 * INITIAL_RETENTION).await;

    let expected = change_settings(&admin).await;

    for name in ["sequencer-3", "sequencer-4", "sequencer-5", "sequencer-6"] {
        sequencer.kill_process();
        (sequencer, _) = cluster.start_sequencer(name);
        write_round(&admin, &mut commits).await;
        // Each shard closes a window meanwhile, and the time index archives its entries.
        sleep(IDLE_DURATION).await;
    }
    for _ in 0..LAST_ROUND_COUNT {
        write_round(&admin, &mut commits).await;
        sleep(ROUND_INTERVAL).await;
    }
    // The last round stays in the tail.
    write_round(&admin, &mut commits).await;

    let status = admin.get_status(v1::GetStatusRequest {}).await.unwrap();
    let v1::Status { epoch, retention_floor_txid: floor_txid, tail_record_count, .. } = status;
    assert!(epoch == 6 && floor_txid > 0 && tail_record_count > 0, "{status:?}");
    assert!(status.shards.len() > 2, "no shard is split");
    commits.sort_by_key(|commit| commit.txid);
    let last_rounds = &commits[commits.len() - LAST_ROUND_COUNT * TENANTS.len()..];
    let has_skip = last_rounds.windows(2).any(|pair| pair[1].txid > pair[0].txid + MIN_SKIP);
    assert!(has_skip, "the last epoch has skipped no txid");
    let expected = Expected { epoch, floor_txid, commits, ..expected };
    Fixture { objects: cluster.read_objects().await, expected }
}

/// Raises the retention, sets limits and creates tokens. Returns those, without the log's end.
pub async fn change_settings(admin: &Session) -> Expected {
    let (retention_ms, tenant) = (RETENTION.as_millis() as u64, TENANTS[0].into());
    admin
        .set_retention(v1::SetRetentionRequest {
            retention_ms,
            destroy_history: true,
            settings_version: read_settings_version(admin).await,
            ..Default::default()
        })
        .await
        .unwrap();
    let limits =
        v1::TenantLimits { writes_per_s: Some(500), watch_count: Some(7), ..Default::default() };
    let settings_version = read_settings_version(admin).await;
    let request = v1::SetTenantLimitsRequest {
        tenant,
        limits: Some(limits),
        settings_version,
        ..Default::default()
    };
    admin.set_tenant_limits(request).await.unwrap();
    let (valid_token, revoked_token) = (create_token(admin).await, create_token(admin).await);
    admin.revoke_token(v1::RevokeTokenRequest { token: revoked_token.clone() }).await.unwrap();
    let (epoch, floor_txid, commits) = Default::default();
    Expected { epoch, retention_ms, floor_txid, limits, valid_token, revoked_token, commits }
}

pub async fn create_token(admin: &Session) -> String {
    let (tenant, scope) = (TENANTS[0].into(), v1::Scope::Read.into());
    let request = v1::CreateTokenRequest { tenant, scope, ..<_>::default() };
    admin.create_token(request).await.unwrap().token
}

/// Commits one transaction for each tenant, concurrently.
pub async fn write_round(admin: &Session, commits: &mut Vec<Commit>) {
    let round = commits.len() / TENANTS.len();
    let write_transaction = async |tenant: &str| {
        let changes = create_mutations(tenant, round);
        let mutations = changes.clone();
        let request = v1::TransactRequest { tenant: tenant.into(), mutations, ..<_>::default() };
        let v1::WriteResponse { txid, commit_time_us, .. } = admin.transact(request).await.unwrap();
        Commit::new(tenant, v1::Transaction { txid, commit_time_us, changes, ..<_>::default() })
    };
    commits.extend(join_all(TENANTS.map(write_transaction)).await);
}

/// Overwrites one key, deletes one, and writes one that no later round changes.
fn create_mutations(tenant: &str, round: usize) -> Vec<v1::Mutation> {
    let create_value = |index: usize| {
        let length = VALUE_LENGTHS[index % VALUE_LENGTHS.len()];
        format!("{tenant}-{round} ").chars().cycle().take(length).collect::<String>()
    };
    vec![
        v1::Mutation::put(format!("events/{round}"), create_value(round + 2)),
        v1::Mutation::put(format!("users/{}", round % 3), create_value(round / 2)),
        v1::Mutation::delete(format!("users/{}", (round + 1) % 3)),
    ]
}
