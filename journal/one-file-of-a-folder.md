# A reader of one file of a large folder

**The problem.** A task's output folder was one extent. Seven readers on seven nodes, each of one file in 60, had 43 times their bytes sent: five of them fetched all of it.

| Option | Verdict |
| --- | --- |
| A built-in task cuts the file out, on a holder | Not built. The file would be stored twice more, and every such call would get another fingerprint. |
| The node reads ranges of the extent | Not built. A checksum covers a whole extent, so a range could not be checked. |
| The worker asks for a recipe's bases as it needs them | Not built. It would hold a slot meanwhile, and the master would not know which nodes to tell when the bases die. |
| **A new folder of 32 MiB or more is a [recipe](shared-blocks.md) with up to about 64 bases, and the master sends for only those that the calls' paths lie in** | **0.73 times**: the five files, once each |

That is one run, with files of 2 MB. No stored format changed, since any version of a path could be a recipe already.

Files are sorted so that a subfolder's are adjacent, and cut into *portions* of at least 1 MiB and a 64th of the whole. The master keeps only each portion's first name.
With 1,000 equal files a reader thus still gets 16. More portions would each take a descriptor of whoever maps the whole folder, and a process often has only 1,024.

**Costs.** The folder is hashed once more as it is stored, at about 0.05 s a GB. Equal blocks in different portions are stored in each. The names are not in the ledger, so after a resume a reader gets
all bases. So does a reader of a folder that later steps have added to. The rule that merges a recipe's bases now counts only small ones, or the first such step would store half of the folder again.
