# W906: A change that was made was reported as failed

## How it showed

`retention` and `rm --purge` exited 4 when the connection broke just after the change's reply, although the rule was set or the name was gone. In the library, a
removal whose first attempt was in doubt was reported as failed if its retry was turned away, for too many connections or for an expired token.

## Cause

`CoordinatorClient::call` returned any refusal at once, and forgot that an earlier attempt was in doubt. And several commands make further calls after their
change, to print the result or to wait for it, and took the exit code from whichever call failed.

## Fix

A refusal speaks only for the attempt that it answers. So once any attempt of a change is in doubt, `Client::change` gives success or `Unknown`, whose text
quotes the refusal. A command whose change has been made exits 5 if a later call fails, and says what was done. That covers `retention`, `quota`, `width`,
`rm --purge`, `trash empty`, `server drain`, `server maintain`, `member add`, `repair rebalance` and `repair give-up`. With several paths, `rm` and `mkdir` exit 5 if the
cluster fails them after the first path. They still exit 1 for a path that is refused, as the Unix commands do.

## Test

`cargo test -p tallyfs-client --test scripted changes`, `cargo test -p tallyfs --test e2e after_its_change`, and the probe `lost_replies`.

## Cost

A change that is rightly refused, such as the removal of a missing file, is reported as unknown if its first attempt was lost or timed out. No format changed.

## What is left

Opening a file with `create` is not treated as a change, since it is safe to repeat and its callers retry it. If it fails, an empty file may exist.

## Review

An independent review read every way out of `CoordinatorClient::call_as`, including that of a call that gets no place in the window, and ran the client's scripted tests. It found no change that is reported as failed
after an attempt in doubt. It left `open` with `create` as it is, since `Unknown` from opening an appender would suggest that records may have been stored. The method's documentation now says that the file may exist.
