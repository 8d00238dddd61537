//! A generated sequencing archive: `project-00003/run-041/sample-07/NA73310_0012_9f3c.bam`.
//!
//! Everything about a file follows from the seed and the file's number. So the rows come out sorted with
//! nothing kept in memory, and a benchmark can check any file without having listed it.

use std::ops::Range;

use anyhow::Result;
use rankfs_proto::{Core, Kind, Name, Timestamp};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::rows::{Attributes, Member, Sink, Site, Tree};

const RUNS_PER_PROJECT: u64 = 128;
/// How many of a run's samples have how many files: most directories are small, and most files are not in those.
const SAMPLES: [(u64, u64); 4] = [(1, 1024), (4, 256), (16, 64), (64, 16)];
const SAMPLES_PER_RUN: u64 = 85;
const SUFFIXES: [&str; 8] =
    ["R1.fastq.gz", "R2.fastq.gz", "bam", "bam.bai", "g.vcf.gz", "md5", "log", "qc.json"];
const FIRST_SECOND: i64 = 1_500_000_000;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Archive {
    pub files: u64,
    pub seed: u64,
}

/// Inodes are numbered a level at a time, from the top down.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Level {
    Top,
    Project,
    Run,
    Sample,
    File,
}

const LEVELS: [Level; 5] = [Level::Top, Level::Project, Level::Run, Level::Sample, Level::File];

impl Level {
    fn above(self) -> Level {
        LEVELS[(self as usize).saturating_sub(1)]
    }

    fn below(self) -> Level {
        LEVELS[self as usize + 1]
    }

    fn kind(self) -> Kind {
        if self == Level::File { Kind::File } else { Kind::Directory }
    }

    /// The index of an inode's parent, in the level above.
    fn parent(self, index: u64) -> u64 {
        match self {
            Level::Top | Level::Project => 0,
            Level::Run => index / RUNS_PER_PROJECT,
            Level::Sample => index / SAMPLES_PER_RUN,
            Level::File => {
                let (mut sample, mut rest) = (index / Archive::RUN * SAMPLES_PER_RUN, index % Archive::RUN);
                for (count, files) in SAMPLES {
                    let passed = count.min(rest / files);
                    (sample, rest) = (sample + passed, rest - passed * files);
                    if passed < count {
                        break;
                    }
                }
                sample
            }
        }
    }

    /// The index of the first inode of this level in that directory of the level above.
    fn first_in(self, parent: u64) -> u64 {
        match self {
            Level::Top | Level::Project if parent == 0 => 0,
            Level::Top | Level::Project => u64::MAX,
            Level::Run => parent * RUNS_PER_PROJECT,
            Level::Sample => parent * SAMPLES_PER_RUN,
            Level::File => {
                let (mut file, mut rest) =
                    (parent / SAMPLES_PER_RUN * Archive::RUN, parent % SAMPLES_PER_RUN);
                for (count, files) in SAMPLES {
                    (file, rest) = (file + count.min(rest) * files, rest.saturating_sub(count));
                }
                file
            }
        }
    }
}

impl Archive {
    /// The files of one run, which have consecutive numbers.
    pub const RUN: u64 = 4096;

    /// From the top of the archive.
    pub fn path(&self, file: u64) -> String {
        let (mut path, mut at) = (self.name(Level::File, file), Level::File.parent(file));
        for level in [Level::Sample, Level::Run, Level::Project] {
            path = format!("{}/{path}", self.name(level, at));
            at = level.parent(at);
        }
        path
    }

    pub fn core(&self, file: u64) -> Core {
        self.attributes(Level::File, file).core
    }

    /// All the names in the file's directory.
    pub fn names_beside(&self, file: u64) -> impl Iterator<Item = String> {
        self.children(Level::Sample, Level::File.parent(file)).map(|file| self.name(Level::File, file))
    }

    fn count(&self, level: Level) -> u64 {
        match level {
            Level::Top => 1,
            Level::File => self.files,
            _ => self.count(level.below()).checked_sub(1).map_or(0, |last| level.below().parent(last) + 1),
        }
    }

    fn first_number(&self, level: Level) -> u64 {
        LEVELS[..level as usize].iter().map(|&above| self.count(above)).sum()
    }

    fn children(&self, level: Level, index: u64) -> Range<u64> {
        let below = level.below();
        below.first_in(index)..below.first_in(index + 1).min(self.count(below))
    }

    fn dice(&self, level: Level, index: u64) -> u64 {
        xxh3_64_with_seed(&(index << 3 | level as u64).to_le_bytes(), self.seed)
    }

    /// Names in one directory sort as their indexes do.
    fn name(&self, level: Level, index: u64) -> String {
        let parent = level.parent(index);
        let place = index - level.first_in(parent);
        match level {
            Level::Top => String::new(),
            Level::Project => format!("project-{place:06}"),
            Level::Run => format!("run-{place:03}"),
            Level::Sample => format!("sample-{place:02}"),
            Level::File => {
                let (donor, dice) = (self.dice(Level::Sample, parent) % 100_000, self.dice(level, index));
                format!("NA{donor:05}_{place:04}_{:04x}.{}", dice >> 48, SUFFIXES[(dice >> 45) as usize % 8])
            }
        }
    }

    /// Sizes are spread evenly over their logarithm, up to 64 GiB, and times have real nanoseconds.
    fn attributes(&self, level: Level, index: u64) -> Attributes {
        let dice = self.dice(level, index);
        let more = self.dice(level, dice >> 3);
        let (mode, size, run) = match level {
            Level::File => {
                let mode = [0o644, 0o640, 0o664, 0o444][dice as usize % 4];
                (mode, more >> (28 + (dice >> 2) % 32), index / Archive::RUN)
            }
            _ => (0o755, 0, 0),
        };
        let owner = 1000 + (self.dice(Level::Run, run) % 500) as u32;
        let mtime = Timestamp {
            seconds: FIRST_SECOND + (run * 3600 + (dice >> 8) % 86_400) as i64,
            nanos: more as u32 % 1_000_000_000,
        };
        let core = Core { uid: owner, gid: 100 + owner % 20, size, ..Core::new(level.kind(), mode) };
        Attributes { core, mtime, target: Default::default(), narrowed: None }
    }

    fn member(&self, level: Level, index: u64, [first_above, first]: [u64; 2]) -> Member {
        let (name, entries) = match level {
            Level::File => (Name::default(), 0),
            _ => (Name::new(self.name(level, index)), self.children(level, index).count() as u64),
        };
        let links = match level {
            Level::File => 1,
            Level::Sample => 2,
            _ => 2 + entries as u32,
        };
        let (number, parent) = (first + index, first_above + level.parent(index));
        Member { number, parent, name, links, entries, attributes: self.attributes(level, index) }
    }
}

impl Tree for Archive {
    fn most_inodes(&self) -> u64 {
        self.first_number(Level::File).saturating_add(self.files)
    }

    fn rows(self: Box<Self>, site: &Site, sink: Sink) -> Result<u64> {
        let firsts = |level: Level| [self.first_number(level.above()), self.first_number(level)];
        for &level in &LEVELS[1..] {
            let [first_above, first] = firsts(level);
            for index in 0..self.count(level) {
                let name = Name::new(self.name(level, index));
                sink(site.entry(first_above + level.parent(index), name, first + index, level.kind()))?;
            }
        }
        for level in LEVELS {
            let firsts = firsts(level);
            for index in 0..self.count(level) {
                site.inode(self.member(level, index, firsts), sink)?;
            }
        }
        Ok(self.most_inodes())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_inode_is_among_its_parent_s_children() {
        let archive = Archive { files: 2 * RUNS_PER_PROJECT * Archive::RUN + 1500, seed: 1 };
        assert_eq!(LEVELS.map(|level| archive.count(level))[..4], [1, 3, 257, 256 * 85 + 3]);
        for &level in &LEVELS[1..] {
            for index in 0..archive.count(level) {
                assert!(archive.children(level.above(), level.parent(index)).contains(&index));
            }
        }
    }
}
