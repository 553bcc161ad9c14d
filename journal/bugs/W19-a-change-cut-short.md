# W19: A trim or a purge that a revocation cut short was reported as refused

## How it showed

In an independent review, a token was revoked while its trim was under way. Records had been dropped, but the client reported only that the token was refused, which says that nothing changed. Emptying the trash did the same.

## Cause

Both take several entries of the log. Since [X1](X01-ended-tokens.md) an entry is refused once its token has ended, and the leader gave that refusal as the answer to the whole request.

## Fix

Once one step has been made, the leader answers any later step's refusal with `InDoubt`. The client asks again, which finishes the change if the cause has passed, and otherwise reports an unknown outcome (exit 5).

## Test

```sh
cargo test --workspace --test ended_tokens cuts_short
```

## Cost

There is none.

## Review

An independent review read the fix (0cb265a), and found no fault. It ran nothing.
