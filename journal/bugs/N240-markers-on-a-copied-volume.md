# N240: `markers` was not recreated on a copy of the volume

**Found by** a model, as an untested lead. A running storage node's directory is replaced by a copy that has its identity but no `markers`.
The node did not recreate that directory, and so could store no marker until it restarted.

**Cause.** N92's fix recognized the volume by the inode of the data directory, whereas `Drive` recognizes it by the node's identity.

**Fix.** The directory is also recreated on a volume with the node's identity.

**Test.** `DriveTest.recreatesMarkerDirectoryOnCopyOfItsVolume` failed without the fix.

**Cost.** None.
