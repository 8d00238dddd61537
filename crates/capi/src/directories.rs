//! Reading directories.

use rankfs_client::file::Directory;
use rankfs_proto::name::MAX_NAME;

use crate::{
    client::{Fs, check_process, connected, paths},
    count,
    pointers::{Out, Text, given},
    status,
};

/// `struct rankfs_dir`.
struct Dir {
    directory: Directory,
    offset: u64,
    process: u32,
}

/// `struct rankfs_dirent`.
#[repr(C)]
struct Dirent {
    ino: u64,
    type_bits: u32,
    name: [u8; MAX_NAME + 1],
}

#[unsafe(no_mangle)]
extern "C" fn rankfs_opendir(fs: Fs, path: Text, dir: Out<Box<Dir>>) -> i32 {
    status(async {
        let paths = paths(fs)?;
        let handle = paths.resolve(path.bytes()?, true).await?.handle;
        let directory = Directory::open(paths.client(), paths.caller(), handle).await?;
        connected(fs)?.files.note_read(handle);
        Ok(given(dir)?.write(Box::new(Dir { directory, offset: 0, process: std::process::id() })))
    })
}

#[unsafe(no_mangle)]
extern "C" fn rankfs_readdir(dir: Option<&mut Dir>, out: Out<Dirent>) -> i32 {
    count(async {
        let (dir, out) = (given(dir)?, given(out)?);
        check_process(dir.process)?;
        let listing = dir.directory.read(dir.offset, false).await?;
        let Some((next, name, entry)) = listing.entries().next() else { return Ok(0) };
        let out = out.write(Dirent {
            ino: entry.handle.ino.shown(),
            type_bits: entry.kind.type_bits(),
            name: [0; MAX_NAME + 1],
        });
        out.name[..MAX_NAME].iter_mut().zip(name.iter()).for_each(|(to, from)| *to = *from);
        dir.offset = next;
        Ok(1)
    }) as i32
}

#[unsafe(no_mangle)]
extern "C" fn rankfs_closedir(dir: Option<Box<Dir>>) {
    status(async {
        let dir = given(dir)?;
        if check_process(dir.process).is_err() {
            // Dropping it takes locks that another of the parent's threads may have held.
            std::mem::forget(dir);
        }
        Ok(())
    });
}
