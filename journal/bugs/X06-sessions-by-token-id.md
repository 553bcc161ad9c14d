# X6: A gateway without credentials gave a token's session to anyone who knew its id

## How it showed

A forged token with a victim's id and another authority's fingerprint read the victim's file. The attacker had to answer at one coordinator's address.

## Cause

The gateway checked the forged token against the authority that the token named, which was the impostor. It then looked the session up by the token's id alone, and found the victim's.

## Fix

Sessions, writers, remembered batches and shares of the quotas are all keyed by a hash of the whole token. Two tokens with one id have nothing in common, whichever comes first.
A gateway without credentials counts connections by that hash too, so a forged token can't use up its victim's share of `--max-connections`. That refusal then names the hash, and not the token's id.

## Test

```sh
python -m pytest testing/interop -k only_its_id
```

## Cost

One more hash for each request. That was not measured.

## Review

An independent review ran the tests above, and read how sessions, writers, batches and shares are keyed. It found no fault, and ran no new attack.

A second review read how a gateway without credentials now counts connections, by a hash of the whole token. A forger needs the real secret to get the same hash.

A third independent review ran three forgeries of one token's id against a gateway with an impostor among its coordinators: before the real token was used, after it, and at the same time.
None read the file or appended to it. Nor did a forged numbered batch make the victim's count as a repeat.
