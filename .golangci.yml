version: "2"
run:
  tests: true
  allow-parallel-runners: true
linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - errorlint
    - lll
    - misspell
    - nolintlint
    - revive
    - unconvert
    - usestdlibvars
  settings:
    lll:
      line-length: 120
      tab-width: 4
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    presets:
      - std-error-handling
    rules:
      # A struct tag cannot be wrapped.
      - linters: [lll]
        source: 'help:"'
      # Documents, test vectors and source fragments in tests stay in one piece.
      - linters: [lll]
        path: _test\.go
        source: '</[A-Z]|":[\[{"]|;x-amz-|-signature:'
      - linters: [lll]
        path: test/plantedbugs/bugs_test\.go
formatters:
  enable:
    - gofmt
