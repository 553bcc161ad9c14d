# H371: A client hung once the first runtime that used it had ended

## How it showed

An independent test of the Rust library shared one `Client` between two tokio runtimes, and ended the first.

## Cause

The tasks that drive connections, supervise leases and close packs were dropped with their runtime, and the client went on counting on them.

## Fix

Such a connection counts as closed, and the next append starts a new supervisor and timer. If records were outstanding, their outcome is unknown and the file's appenders close.

## Test

`a_client_and_its_appender_outlive_the_runtime_that_first_used_them` hung without the fix.

## Cost

One atomic load for each frame.
