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
and that have been greeted under 32 times since they last proved a key. Asking little was not enough by itself, since a few hundred hosts can each do so.

`relay_load --hub --robots 300 --servers 20 --slots 4 --median-ms 60 --flood KIND` starts the flood together with the robots. A flood has 50,000 hellos a second.
These are single runs on a busy machine:

| flood | relay's share of a core | fresh ticks | last robot linked |
| --- | --- | --- | --- |
| none, 505061d9's relay | 26% | 100% | 0.2 s |
| none | 26% | 100% | 0.3 s |
| first hellos, from 500 hosts | 54% | 100% | 0.3 s |
| handshakes from 500 hosts, 505061d9's relay | 86% | 2.9% | 0.2 s |
| the same, with a reserve for any host within 5 handshakes a second, and all robots at one address | 52% | 49% | half never |
| the same, as built, in two runs | 61%, 69% | 99.7%, 99.3% | 0.3 s, 7.6 s |
| all that one valid key may send | 37% | 100% | 0.2 s |

Hosts are kept in 16,384 buckets, so 500 of them share a bucket with 3% of sites, which then compete with the flood. Hellos from forged addresses all look modest, so they slow every new link alike.
A hub that is already over 60% busy has less than a flood takes, and was not measured. Nor was a customer who floods with many keys.

3,000 robots that dial at once were all linked in 2.2 to 2.9 s, against 1.3 to 1.6 s with 505061d9's relay, and in up to 4.8 s while the machine had eight times its cores' worth of work. The robots shared two cores.
