version: v2
clean: true
inputs:
  - directory: ../../crates/logkv-protocol/proto
# Other 64-bit fields, such as txids, are below 2^53 and become numbers.
managed:
  enabled: true
  override:
    - { field_option: jstype, value: JS_STRING, field: logkv.v1.Add.delta }
    - { field_option: jstype, value: JS_STRING, field: logkv.v1.Add.min }
    - { field_option: jstype, value: JS_STRING, field: logkv.v1.Add.max }
    - { field_option: jstype, value: JS_STRING, field: logkv.v1.AddResult.value }
    - { field_option: jstype, value: JS_STRING, field: logkv.v1.ResponseBatch.topology_version }
    - { field_option: jstype, value: JS_STRING, field: logkv.v1.Route.first_hash }
    - { field_option: jstype, value: JS_STRING, field: logkv.v1.Topology.version }
plugins:
  - local: protoc-gen-ts_proto
    out: src/generated
    strategy: all
    opt:
      - env=node
      - importSuffix=.js
      - outputJsonMethods=false
      - outputServices=none
      - useJsTypeOverride=true
      - useOptionals=messages
