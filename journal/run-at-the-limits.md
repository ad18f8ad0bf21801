# Everything at once, on 30 nodes

The question, which one machine cannot answer because its nodes share a disk and cannot lose power: with the blend at its highest rate, loads, small `INSERT`s and `DELETE`s, an erasure, a backup,
a large `CREATE TABLE AS`, a change of `cluster_by` and a drain all at once, on nearly full disks, while machines lose power, is any acknowledged row lost or any answer wrong, and does all the work end?
