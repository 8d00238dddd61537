"""Writes a small genome, and paired reads of samples that each differ from it in a few places."""
import pathlib, random, sys

SAMPLES, BASES, VARIANTS, PAIRS, READ, FRAGMENT = 32, 100_000, 40, 5000, 100, 300
COMPLEMENT = str.maketrans("ACGT", "TGCA")

folder, dice = pathlib.Path(sys.argv[1]), random.Random(1)
folder.mkdir()
genome = dice.choices("ACGT", k=BASES)
(folder / "genome.fa").write_text(f">chr1\n{''.join(genome)}\n")
for sample in range(SAMPLES):
    own = genome.copy()
    for place in dice.sample(range(BASES), VARIANTS):
        own[place] = own[place].translate(COMPLEMENT)
    own = "".join(own)
    with open(folder / f"s{sample}_1.fq", "w") as forward, open(folder / f"s{sample}_2.fq", "w") as backward:
        for pair in range(PAIRS):
            start = dice.randrange(BASES - FRAGMENT)
            fragment = own[start : start + FRAGMENT]
            for file, read in (forward, fragment[:READ]), (backward, fragment[-READ:].translate(COMPLEMENT)[::-1]):
                file.write(f"@pair{pair}\n{read}\n+\n{'I' * READ}\n")
