# A shorter second copy hid records

Area: logs. Status: fixed.

It is one bug with [good-copy-ignored](good-copy-ignored.md), which tells of both.
