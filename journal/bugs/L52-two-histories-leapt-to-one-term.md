# L52: Two histories leapt to the same term if each coordinator had two names

## How it showed

It was found in a review of [H36](H36-a-needless-copy-after-a-power-cut.md), whose fix had introduced it. The coordinators were started with other names for their peers than those in the membership, such as host names for addresses.
After all of them had gone back to old images, the stale history reused the newer one's term. The newer directories were then put back, and two commands were committed at one position.

## Cause

The leap is drawn from the exclusive or of the ids of the processes that answered a poll. A process answers once for each name, so each id cancelled itself, and the draw was always zero.

## Fix

Each process counts once (`term_after_leap`).

## Test

    cargo test --workspace --test simulated two_names

It failed before the fix.

## Cost

None.

## What is left

Nothing. As before, two draws agree by chance once in 16 million times.

## Review

An independent review read the draw. It always includes the id of the member's own process, which is random at each start, so two copies of one image draw different terms.
The review then cut one member off while the others went back to old images. No leap was made at all, and two histories got one term. That is fixed as [L75](L75-no-leap-beside-a-running-member.md).
