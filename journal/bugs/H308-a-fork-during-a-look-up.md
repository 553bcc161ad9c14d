# H308: A forked child could hang for good if the cluster had host names

## How it showed

An independent test against libraries' rules found it. About one child in two hundred hung, in a parent that kept connecting.

## Cause

The fork copied the lock of the table of names while another thread held it.

## Fix

Python's package has each fork take that lock, and release it on both sides. The fork also waits for look-ups that began under 200 ms ago, since the C library has locks of its own.

## Cost

A fork can take 200 ms longer while a name server is slow. A slower look-up could still be holding one of the C library's locks, and the child's calls would then time out.

## Test

`a_child_that_is_forked_while_the_names_are_locked_can_lock_them` in `crates/runtime/src/linux/names.rs`.
