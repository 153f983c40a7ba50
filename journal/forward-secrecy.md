# Forward secrecy, and what a flood of handshakes may cost

Area: keys. Status: current.

## The problem

Links used `PSK-AES128-GCM-SHA256`, so a stolen keyring opened all recorded traffic. Hubs face the internet, and one hub's secret covers every customer.

## Suites

Processor time in microseconds, from a loop over OpenSSL 3.0.19 in memory, on one core of a busy EPYC:

| suite | relay's part of a handshake | seal 1,195 bytes | open them |
| --- | --- | --- | --- |
| `PSK-AES128-GCM-SHA256` | 62 | 1.66 | 2.05 |
| `ECDHE-PSK-CHACHA20-POLY1305`, X25519 | 170 | 1.82 | 2.17 |
| `DHE-PSK-AES128-GCM-SHA256` | not offered by this build | | |

The first plan was DHE, since a prototype had driven on it, at 500 us for each of two exponentiations, and had driven 0 m on ChaCha. But the library here refuses the name,
and at that cost 3,000 robots would take 3 s of a relay's time. OpenSSL has no ECDHE-PSK with GCM, and its CBC suites end a session at one damaged packet.

ChaCha had failed because its records have no explicit nonce. Leash uses GCM's eight bytes as a connection id, to follow a robot to a new address and to put packets in order. `Dtls` now
puts eight bytes in the same place: the record's number, plus a value that both ends export from the session. Packets keep their size and layout. The receiver checks
the value, so it is as authentic as the rest, and another session's packet is refused before any decryption. Sealing and opening stay OpenSSL's.

Nodes offer both suites, the new one first, so those of 505061d9 upgrade one by one. The handshake's last messages cover the offer, so nobody without the key can force the old suite. An estate's keys
refuse it.

## Floods

A cookie is good for one address and ten minutes. So a stranger can repeat one hello and one proof at no cost, and each costs the relay two X25519 operations. The only limit was 4,000 hellos a second for each address, and an IPv6 host has
many addresses. Now a /64 counts as one host, and all hosts together get 10,000 cookies and 500 handshakes a second, after a burst that covers 8,000 robots. The last quarter of that burst is kept for hosts that ask little,
so a flood from under a hundred hosts keeps no shop out. A wider one slows new links, and leaves those that are up alone.
