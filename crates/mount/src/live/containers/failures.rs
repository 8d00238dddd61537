//! Errors after which the kernel would drop an entry, and so detach whatever is mounted on or beneath it.
//!
//! An old kernel does that after nearly any error of a look-up, and every kernel if a removal or a rename gives ENOENT. Where
//! something is mounted, such a call fails with an error that leaves the entry alone.

use std::{ffi::OsStr, os::unix::ffi::OsStrExt, time::Instant};

use rankfs_fuse::INodeNo;
use rankfs_proto::{Errno, Name};

use crate::{
    callers::{self, mount_points::Point},
    groups::Groups,
    sealed::Lookup,
    serve::{Call, Result, Shared},
    snapshots::is_past,
};

type Place = (INodeNo, Name);

impl Call {
    /// Runs any look-up, for any caller. `instead` makes its answer from one in the live tree.
    pub async fn look_up_sparing_mounts<T, F>(
        self,
        place: Place,
        find: impl Fn(Call, Name) -> F,
        instead: impl FnOnce(Lookup) -> T,
    ) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let name = place.1.clone();
        let found = match self.mount.is_an_outsider(self.pid) {
            true => Err(Errno::Denied),
            false => {
                self.clone().with_groups(Groups::OnceRefused, move |call| find(call, name.clone())).await
            }
        };
        let errno = match found {
            // A name that has gone has been seen to. But `.snap` is absent only to some.
            Err(Errno::NotFound) if is_past(place.0) || !self.mount.past.may_have(place.0, &place.1) => {
                Errno::NotFound
            }
            Err(errno) if errno != Errno::Interrupted && Box::pin(self.would_drop_mounts(&place)).await => {
                tracing::info!("a look-up of {:?}, which has mounts, gives ENOMEM for: {errno}", place.1);
                return Ok(instead(Lookup::Refused));
            }
            Err(errno) => errno,
            found => return found,
        };
        Err(errno)
    }

    async fn would_drop_mounts(&self, place: &Place) -> bool {
        let mount = &self.mount;
        let has_an_entry = mount.past.may_have(place.0, &place.1)
            || mount.kernel.possible_directory_at(place.0, &place.1).is_some()
            || mount.kernel.file_at(place).is_some();
        has_an_entry
            && callers::stack(self.pid).await.is_none_or(|stack| stack.revalidates())
            && mount.may_have_mounts_at(place).await
    }

    /// For a removal or a rename of these names. Another client may have moved one since the kernel looked it up. After ESTALE it
    /// looks again, and that has the entry follow.
    pub async fn sparing_mounts<T>(
        self,
        places: Vec<Place>,
        change: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        match change.await {
            Err(Errno::NotFound) => {}
            outcome => return outcome,
        }
        for place in &places {
            if Box::pin(self.mount.may_have_mounts_at(place)).await {
                return Err(Errno::Stale);
            }
        }
        Err(Errno::NotFound)
    }
}

impl Shared {
    /// On the kernel's entry for this name, or beneath it.
    async fn may_have_mounts_at(&self, place: &Place) -> bool {
        let (kernel, name) = (&self.kernel, OsStr::from_bytes(&place.1));
        // A mount is made just after a look-up of its place.
        if let Some((id, _)) = kernel.possible_directory_at(place.0, &place.1) {
            return kernel.last_found_in(id).is_some() && self.has_mounts_inside(id).await
                || self.may_be_mounted_on(place, kernel.found_at(id)).await;
        } else if let Some((_, found_at)) = kernel.file_at(place) {
            return self.may_be_mounted_on(place, found_at).await;
        } else if !self.past.may_have(place.0, &place.1) {
            return false;
        }
        // No table has the paths of entries under `.snap`, so any mount there whose path has the name counts.
        let may_be_beneath = |point: &Point| {
            let is_live = |it: &&OsStr| !self.past.may_have(INodeNo::ROOT, &Name::new(it.as_bytes()));
            point.path.iter().skip_while(is_live).any(|it| it == name)
        };
        self.mounts_as_of(Instant::now()).await.is_none_or(|points| points.iter().any(may_be_beneath))
    }
}
