# What `./dev test` costs

Area: building. Status: current.

From cold it took 15 minutes on 32 cores and 189 processor-minutes, which is over an hour and a half
on two cores. The aim was 110, with no test, sanitizer or lint rule given up. It takes 119, and on 32 idle cores
112, in 7 min 39 s.

The figures are user and system seconds from `time`, on 20 of an AMD EPYC's 32 virtual cores. The
machine was busy, and the same build varied by 13% between runs. The tree grew by 3% of its files
between the columns.

| part | before | after | change |
| --- | --- | --- | --- |
| clang-tidy | 3,391 | about 1,030 | version 22 in place of 14 |
| ASan and UBSan build | 2,718 | 1,386 | one file a folder; `-Og` for tests and network code; no `leash`, which no test ran |
| release build | 1,704 | 1,786 | none, since it is what ships |
| TSan build | 790 | 449 | one file a folder; `-Og` as above |
| aarch64 build | 762 | 380 | one file a folder; no model connections |
| fuzzer build | 518 | 342 | the same |
| running tests, and the other checks | 1,446 | about 1,780 | more tests, lintian, and slower test code at `-Og` |
| all | 11,329 | 7,149 | |

Fleet tests ran one at a time, for 300 s in which they used 124 processor-seconds. Each now takes
eight of ctest's jobs, so 32 cores run four and a small machine runs one with nothing beside it.

## The linter

clang-tidy 14 matches every rule against every system header, and then hides what it found. Version 22
skips them, and has each rule of 14. Both were run with those rules over the headers of seven libraries,
taken as the project's own. Of the 595 findings of 14, under 35 rules, 22 repeats 568, and adds 60.
Most of the 20 lost ones that were read were false, such as a `case` that falls through taken for a
cloned branch.

Linting a folder as one file was not tried, since some rules look only at the main file.

## What failed

| idea | result |
| --- | --- |
| precompiled headers | On single files they saved 1 to 2.5 s each. The whole release build went only to 1,649 s, and the linter not at all. g++ also gave false string warnings in three files. |
| one file a folder, alone | The fuzzer's build rose to 570 s, and `src/models` took 231 s of one core under ASan. The gain came once Beast was split from the models' formats. |
| `-O0`, or outlined ASan checks | Neither compiles faster than `-Og`. |
| fleet tests beside builds | Four failed, with robots that stood, on a machine that was linking and heavily loaded. The likely cause is syncs that waited behind the linkers' writes. Builds now end, and are synced, before the suites start. |

## A slow disk failed the tests

One full run failed 15 tests, and its log was cut before their names. Three runs of the same commit, one of them from a
cold build, did not repeat that. With 150 ms added to each sync, three fleet tests fail, and with 600 ms at least nineteen
fleet and ROS tests, since a robot rightly stands while its log is slow. That is the likeliest cause, but it is not proved.
Those suites now keep their files on a tmpfs, and a run ends by repeating what failed. The suites of the disk, the log and the
archive, and the outside check, still use the real disk.
