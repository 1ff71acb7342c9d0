version: "2"
run:
  build-tags:
    - integration
linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - errorlint
    - gocritic
    - lll
    - misspell
    - nolintlint
    - revive
    - unconvert
    - unparam
    - usestdlibvars
  settings:
    lll:
      line-length: 140
  exclusions:
    presets:
      - std-error-handling
    rules:
      # As in a test file, a helper whose name says what it does needs no comment.
      - path: internal/state/statetest/
        linters:
          - revive
        text: should have comment
formatters:
  enable:
    - gofmt
    - golines
  settings:
    golines:
      max-len: 140
      tab-len: 1
      reformat-tags: false
      chain-split-dots: false
