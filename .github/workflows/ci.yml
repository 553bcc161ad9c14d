name: CI

on:
  push:
    branches: [main]
  pull_request:
  schedule:
    - cron: "17 3 * * *"

permissions:
  contents: read

# The tests that cut the power and the network need root, and fail rather than skip when CI=true.
jobs:
  check:
    runs-on: ubuntu-latest
    container: rust:1.95-bookworm
    steps:
      - uses: actions/checkout@v4
      - run: rustup component add clippy rustfmt
      - run: cargo xtask test --quick

  test:
    runs-on: ubuntu-latest
    timeout-minutes: 180
    container:
      image: rust:1.95-bookworm
      options: --privileged --init --shm-size 8g --volume /dev:/dev
    steps:
      - uses: actions/checkout@v4
        with:
          # The test of a rolling upgrade builds the previous release from the history.
          fetch-depth: 0
      - uses: actions/setup-go@v5
        with:
          go-version-file: testing/interop/kafka-clients/go/go.mod
      - run: git config --global --add safe.directory "$GITHUB_WORKSPACE"
      - run: rustup component add clippy rustfmt
      - run: .ci/run

  nightly:
    if: github.event_name == 'schedule'
    runs-on: ubuntu-latest
    timeout-minutes: 180
    container: rust:1.95-bookworm
    steps:
      - uses: actions/checkout@v4
      - run: cargo xtask sim sweep 20000 --from $(( ${{ github.run_number }} * 20000 ))
      - run: cargo xtask fuzz --minutes 5
