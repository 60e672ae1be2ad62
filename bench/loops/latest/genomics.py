"""Bioinformatician: trim, align, call for 96 samples; QC gate, gzip, remove intermediates.

Work 1865 s, critical path at most 34 s, achievable on 32 slots 58.3 s.
"""

import gzip, json, os, random, subprocess, time
from collections import Counter
from pathlib import Path
from tessel import task, ReadFile, WriteFile

SCALE = float(os.environ.get("SCALE", "1"))


@task
def trim(sample, fq: WriteFile, report: WriteFile):
    r = random.Random(sample)
    time.sleep(r.uniform(2, 6) * SCALE)
    with gzip.GzipFile(fq, "wb", mtime=0) as f:
        f.write("\n".join("".join(r.choices("ACGT", k=50)) for _ in range(200)).encode())
    report.write_text(json.dumps({"q30": r.uniform(0.77, 0.99)}))


@task
def align(fq: ReadFile, sam: WriteFile):
    reads = gzip.open(fq, "rt").read().split()
    time.sleep(random.Random(reads[0]).uniform(5, 19) * SCALE)
    sam.write_text("\n".join(sorted(reads)))


@task
def call(sam: ReadFile, vcf: WriteFile):
    reads = sam.read_text().split()
    time.sleep(random.Random(reads[0]).uniform(3, 9) * SCALE)
    vcf.write_text(
        "".join(f"chr1\t{i}\t{x[10]}\t{x[11]}\n" for i, x in enumerate(reads) if x[10] != x[11])
    )


spectrum = Counter()
for n in range(96):
    name = "ABCDEFGH"[n // 12] + f"{n % 12 + 1:02d}"
    d = Path("results") / name
    d.mkdir(parents=True, exist_ok=True)
    trim(name, d / "trimmed.fq.gz", d / "qc.json")
    q30 = json.loads((d / "qc.json").read_text())["q30"]
    if q30 < 0.8:
        print(name, "failed QC")
        (d / "FAILED").touch()
        continue
    align(d / "trimmed.fq.gz", d / "aln.sam")
    call(d / "aln.sam", d / "calls.vcf")
    (d / "aln.sam").unlink()
    for line in open(d / "calls.vcf"):
        spectrum[">".join(line.split()[2:])] += 1
    subprocess.run(["gzip", "-nf", str(d / "calls.vcf")], check=True)
    print(name, "done")
print(spectrum.most_common())
