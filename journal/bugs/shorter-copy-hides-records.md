# A shorter second copy hid records

It is one bug with [good-copy-ignored](good-copy-ignored.md), which tells of both.
