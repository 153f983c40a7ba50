# A log folder must outlast a power cut, unless the hardware is pretend

Area: logs. Status: current.

Raspberry Pi OS and Ubuntu's overlayroot put a read-only root under an overlay in memory. Every sync succeeds there. With real processes, a power
cut left 0 of 284 commands, the robot then drove 0.90 m/s under a saved limit of 0.20, and status said that all was well.

| option | verdict |
| --- | --- |
| Warn | P5 would still be broken by default, and nobody reads a robot's console. |
| Allow only known file systems | Every unlisted one, such as UBIFS or virtiofs, would need the word "pretend" on a real robot. |
| Look under an overlay, through `upperdir` in `mountinfo` | That path belongs to an initramfs or a container's host. From inside it names nothing, or another folder. A container's own layer also ends with the container. |
| Refuse tmpfs, ramfs, every overlay, and block devices in memory | Chosen. It follows partitions, loop devices and the device mapper down, since Armbian puts ext4 on zram. |
| Take `require_real_time = false` for the operator's word | Real robots on kernels that refuse the priority set it too. |

`hardware = "pretend"` is one line, since a simulator needs all three waivers: the folder, the camera and the priority. Each boot's first record holds it.
The mount table names the device under btrfs, and tells `fuse-overlayfs`, which rootless containers use. Both passed at first, as did a loop device whose file was deleted.
A loop device whose file cannot be seen passes, since containers on sound disks look the same. So does another FUSE or network file system in memory. That falls under the assumption that a sync is honest.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### Pretend hardware

A robot does not start if a power cut could take its log, and with it the saved limits. Leash refuses a log folder on
tmpfs, ramfs, a RAM disk, an overlay, or a loop device whose file is deleted or seen to be in memory. An overlay is refused even if a disk lies under it, since that cannot be seen from
inside. On a read-only root or in a container, mount a real partition or volume at `[log] folder`. An archive's folder
is held to the same rule.
