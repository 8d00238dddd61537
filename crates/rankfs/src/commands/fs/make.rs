//! `mkdir` and `touch`.

use anyhow::Result;
use rankfs_client::Paths;
use rankfs_proto::{
    Errno,
    ops::{SetAttr, SetTime},
};

pub async fn mkdir(fs: &Paths, path: &[u8], parents: bool) -> Result<()> {
    if parents {
        fs.mkdir_all(path, 0o777).await?;
    } else {
        fs.mkdir(path, 0o777).await?;
    }
    Ok(())
}

pub async fn touch(fs: &Paths, path: &[u8]) -> Result<()> {
    match fs.create(path, 0o666).await {
        Err(error) if error.errno() == Errno::Exists => {
            let now = Some(SetTime::Now);
            fs.setattr(path, SetAttr { atime: now, mtime: now, ..SetAttr::default() }).await?
        }
        made => made?,
    };
    Ok(())
}
