//! The short way to answer a request for attributes or an access list that are as the kernel was last told.
//!
//! Two thirds of a busy program's requests are of this kind. Each finds the processor's caches cold, so its cost is the length of
//! the code that it runs. Every function here gives None, having changed nothing, if a request needs anything more: a rank, a
//! wait, or any workaround. It then goes the ordinary way. See journal 252.

use rankfs_client::{Read, Value};
use rankfs_fuse::{FileHandle, INodeNo};
use rankfs_proto::{Attr, Kind};

use crate::{callers, serve::Call};

impl Call {
    /// Stands for [`answer_getattr`](Call::answer_getattr).
    pub fn repeat_attributes(
        &self,
        id: INodeNo,
        file: Option<FileHandle>,
        is_within_a_walk: bool,
    ) -> Option<Attr> {
        let kernel = &self.mount.kernel;
        let last = kernel.steady_attributes(id).filter(|_| !kernel.is_misled(self.pid))?;
        match last.core.kind {
            _ if last.core.seal.has_marks() || self.mount.hides_acl_from_kernel(&last.core) => None,
            Kind::Directory => self.repeat_for_directory(id, &last, is_within_a_walk),
            Kind::File => self.repeat_for_file(id, &last, file),
            _ => None,
        }
    }

    fn repeat_for_directory(&self, id: INodeNo, last: &Attr, is_within_a_walk: bool) -> Option<Attr> {
        let (kernel, loans) = (&self.mount.kernel, self.mount.loans.as_ref()?);
        if !self.caller.is_root() && callers::may_override_modes(self.pid)
            || self.mount.bound_entries.is_awaited_by(self.pid)
        {
            return None;
        }
        let attr = self.cached_with_core_of(last)?;
        loans.lets_pass(self.pid, id, is_within_a_walk).then(|| kernel.answer_stat(id, self.pid, attr))
    }

    fn repeat_for_file(&self, id: INodeNo, last: &Attr, file: Option<FileHandle>) -> Option<Attr> {
        let (kernel, pages) = (&self.mount.kernel, self.pages(id));
        let _reading = file.map(|_| pages.note_reader_at_the_end(self.pid));
        let attr = self.cached_with_core_of(last)?;
        if attr.core.holes > 0 || !pages.is_shown(self.pid, attr.core.size) {
            return None;
        }
        let Some(file) = file else { return Some(kernel.answer_stat(id, self.pid, attr)) };
        let is_plain = attr.core.size > 0 && !self.mount.open_files.get(file).ok()?.file.is_unreadable();
        is_plain.then(|| kernel.answer_size(id, attr))
    }

    fn cached_with_core_of(&self, last: &Attr) -> Option<Attr> {
        let attr = self
            .mount
            .client
            .cached_if_unwritten(&self.caller, last.handle)
            .filter(|attr| attr.core == last.core)?;
        Some(self.mount.files.with_own_read(attr, Some(self.pid)))
    }

    /// Stands for [`get_acl`](Call::get_acl), for an inode that has no list.
    pub fn repeat_no_acl(&self, id: INodeNo) -> bool {
        let (client, kernel) = (&self.mount.client, &self.mount.kernel);
        let core = kernel
            .steady_attributes(id)
            .and_then(|last| client.cached(&self.caller, &Read::Core { node: last.handle }));
        matches!(core, Some(Ok(Value::Core(core))) if core.acls.is_empty())
            && self.mount.kernel_checks_acls
            && kernel.try_to_forbid_keeping_acl(id, self.pid)
    }
}
