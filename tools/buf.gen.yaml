version: v2
inputs:
  - directory: ../proto
plugins:
  - local: [go, tool, protoc-gen-go]
    out: ..
    opt: module=polaris.example/grantd
  - local: [go, tool, protoc-gen-go-grpc]
    out: ..
    opt: module=polaris.example/grantd
  - local: [go, tool, protoc-gen-go-vtproto]
    out: ..
    opt:
      - module=polaris.example/grantd
      - features=marshal+unmarshal+size
  - local: [go, run, ./protoc-gen-openapi]
    out: ..
    strategy: all
