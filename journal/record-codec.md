# The lab's records

Area: lab. Status: current.

A run of 10,000 robots records 95 million commands, so the bytes and the time of one record decide
how large a run can be audited. The codec was the lab's own, and was meant to give way to a library.

Each option coded the 2.6 million motor records of `empty.toml`, in blocks of 400, on one thread of a busy
machine.

| option | bytes a record | to write | to read |
| --- | --- | --- | --- |
| the lab's own prediction and varints | 3.7 | 35 ns | 11 ns |
| plain structs, zstd at level 1 | 14.1 | 145 ns | 54 ns |
| MessagePack | 51.0 | 57 ns | 84 ns |
| MessagePack, then zstd | 13.3 | 150 ns | 126 ns |
| the same prediction, with protobuf's coded streams (chosen) | 3.7 | 22 ns | 11 ns |

The guess was that zstd would find the regularity by itself. It cannot: four of a command's fields are
clocks, which never repeat, and only their second differences are zero. So the prediction stays, as what
the lab knows about its own data, and protobuf does the varints, the zigzag and the bounds of the input.
The files are the same, byte for byte.
