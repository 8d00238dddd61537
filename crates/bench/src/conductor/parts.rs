//! A run may be in several parts, on several machines. They keep in step by making directories in the
//! file system under test.

use anyhow::Result;

use super::Conductor;
use crate::layout::Place;

impl Conductor<'_> {
    /// Whether this is the part that does what must be done only once.
    pub fn leads(&self) -> bool {
        self.part.index == 0
    }

    /// Has one part of the run do this, while the others wait.
    pub fn lead(&mut self, work: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        self.meet()?;
        if self.leads() {
            work(self)?;
        }
        self.meet()
    }

    /// Returns once every part of the run has come this far.
    pub(super) fn meet(&mut self) -> Result<()> {
        if self.part.of > 1 {
            self.arrive()?;
            for part in 0..self.part.of {
                let mark = self.mark_of(part);
                self.wait_until(&format!("part {part} has caught up"), |this| this.fixture.exists(&mark))?;
            }
        }
        Ok(())
    }

    /// Tells the other parts that this one has come this far, and does not wait for them.
    pub(super) fn arrive(&mut self) -> Result<()> {
        self.meetings += 1;
        self.fixture.mkdir(&self.mark_of(self.part.index))
    }

    pub(super) fn meeting_place(&self) -> Place {
        self.layout.root().join("meetings")
    }

    fn mark_of(&self, part: usize) -> Place {
        self.meeting_place().join(format_args!("{}.{part}", self.meetings))
    }
}
