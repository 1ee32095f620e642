# Images of a cell's disks passed for the originals

**Found by** a model-made review.

**How it showed.** Known since 0.11.0: originals that reach nobody close the same battles to other results.

**Cause.** A folder knew a copy only by its inode and time of birth, which an image keeps.

**Fix.** It also notes the serials of the disks below it. On other disks it is a copy, and needs a release if most of its cell has moved. Asking for a release at every such move was rejected: pods and machines with DHCP could no longer come back from a power cut by themselves.

**What stays open.** Where the system shows no serial, an image at a new address has exactly what a machine has whose address has changed, and the original what it has after a power cut. Both of those must run.

**Test.** `DiskImages.AFolderOnAnotherDiskIsACopyThoughAllItsBytesAreTheSame`, on a tree of files that stands for /sys. No real image was tried. `DiskImages.AreKnownWithoutASerial` is expected to fail.
