# X3: A secured coordinator asked a browser for a token over plain HTTP

## How it showed

`GET http://coordinator:7400/` got 401 with `WWW-Authenticate: Basic`, so an operator who left out `https://` was shown a password box, and sent a token in the clear.

## Cause

Every 401 carried the challenge, including the one that says to use TLS.

## Fix

A node adds the challenge only on an encrypted connection. That includes a gateway, whose challenge is `Bearer`.

## Test

```sh
python -m pytest testing/interop -k 'plain_http or only_over_https'
```

## Cost

A 401 over plain HTTP lacks the header that RFC 9110 asks for.

## Review

An independent review ran the tests above, and read where the challenge is added. It found no fault, and ran no new attack.
