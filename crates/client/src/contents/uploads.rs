//! From a caller's bytes to a block in the store: room in the buffers, sealing, block ids, and room to upload.

use bytes::Bytes;
use rand::Rng;
use rankfs_proto::{Caller, Core, Errno, Ino, block::BlockKey, content::Extent, mark};

use super::{
    Contents, Op, OpeningId, Output, Parts, Transfer,
    backlog::Backlog,
    ops::Running,
    reservations::{Reserved, Taker},
    shares::Share,
    transfer::{Job, NewBlock, Upload},
    writers::{Kind, Writer},
};
use crate::machine::ClientMachine;

const HASTE_UNDER_A_QUOTA: u32 = 5;

impl Contents {
    /// Who would pay for this caller's write to the file.
    pub(super) fn share_for(&self, ino: Ino, caller: &Caller) -> Share {
        let file = &self.files[&ino];
        if file.backlog.is_empty() { Share { rank: file.handle.rank, uid: caller.uid } } else { file.share }
    }

    /// Acknowledges a write.
    pub(super) fn buffer(
        &mut self,
        run: &Running,
        (opening, caller): (OpeningId, &Caller),
        offset: Option<u64>,
        data: &Bytes,
    ) {
        let ino = run.file().ino;
        let (share, settings, now) = (self.share_for(ino, caller), self.settings, self.now);
        let file = self.woken(ino);
        // Root's write keeps set-id bits, and must not keep them for somebody else's.
        if file.backlog.is_empty() || file.writer.is_root() {
            file.writer = Caller { process: None, ..caller.clone() };
        }
        (file.share, file.written) = (share, now.wall);
        // A quota counts only what is committed, so a file that has one must not get far ahead of that.
        let is_far_ahead = |core: &Core| offset.unwrap_or(0) > core.size + settings.block_bytes as u64;
        let haste = if file.charged.as_ref().is_some_and(is_far_ahead) { HASTE_UNDER_A_QUOTA } else { 1 };
        let due = now.instant + settings.commit_after / haste;
        if file.due.is_none_or(|later| later > due) {
            file.due.replace(due).inspect(|&later| _ = self.due.remove(&(later, ino)));
            self.due.insert((due, ino));
        }
        let (kind, process) = match run.op {
            _ if run.writes_back() => (Kind::Stores, None),
            Op::Append { .. } => (Kind::Append, caller.process),
            _ => (Kind::Write, caller.process),
        };
        let writer = Writer { opening, process, job: caller.job(), kind };
        let cost = self.change_backlog(ino, |backlog| backlog.write(writer, offset, data, &settings));
        self.buffers.take(share, cost);
        self.written.insert(ino);
    }

    /// Has the file's writes so far committed soon. Returns what to ask [`Backlog::has_passed`].
    pub(super) fn hurry(&mut self, ino: Ino) -> u64 {
        let settings = self.settings;
        self.clear_due(ino);
        self.change_backlog(ino, |backlog| backlog.hurry(&settings))
    }

    pub(super) fn clear_due(&mut self, ino: Ino) {
        if let Some(due) = self.files.get_mut(&ino).and_then(|file| file.due.take()) {
            self.due.remove(&(due, ino));
        }
    }

    /// For whatever may fill or seal a buffer.
    pub(super) fn change_backlog<T>(&mut self, ino: Ino, change: impl FnOnce(&mut Backlog) -> T) -> T {
        let file = self.woken(ino);
        file.backlog.committed_size = file.seen().size;
        let before = file.backlog.gathering();
        let outcome = change(&mut file.backlog);
        let (share, after) = (file.share, file.backlog.gathering());
        self.gathering.take(share, after);
        self.gathering.give_back(share, before);
        outcome
    }

    pub(super) fn admit_writers(&mut self, client: &mut ClientMachine) {
        for share in self.writers.shares() {
            // Bytes that are held for a full store free no memory, so whoever waits behind them is refused.
            while (self.buffers.admits(share) || self.holds_bytes_for(share.rank))
                && let Some(id) = self.writers.pop(share)
            {
                self.run_admitted(client, id);
            }
            let stored = self.stored.used_by(share);
            if self.writers.front(share).is_some() && stored > 0 && 4 * stored >= self.buffers.used_by(share)
            {
                mark!("contents: stored blocks are committed early for a writer who waits");
                self.stored.give_back(share, stored);
                let files = self.written.iter().copied().filter(|ino| self.files[ino].share == share);
                files.collect::<Vec<_>>().into_iter().for_each(|ino| self.woken(ino).backlog.await_stored());
            }
            // A writer that is merely faster than the store needs no more than that. Sealing its buffers would drain
            // the pipeline, and cut blocks short.
            let gathering = self.gathering.used_by(share);
            if self.writers.front(share).is_some()
                && gathering > 0
                && 2 * gathering >= self.buffers.used_by(share)
            {
                mark!("contents: buffers are committed early for a writer who waits");
                let files = self.due.iter().map(|&(_, ino)| ino).filter(|ino| self.files[ino].share == share);
                files.collect::<Vec<_>>().into_iter().for_each(|ino| _ = self.hurry(ino));
            }
        }
    }

    pub(super) fn queue_upload(&mut self, ino: Ino) {
        if let Some(file) =
            self.files.get_mut(&ino).filter(|file| !file.in_line && file.next_upload().is_some())
        {
            file.in_line = true;
            self.uploaders.push(file.share, ino);
        }
    }

    /// Shares take turns, and so do the files of one share.
    pub(super) fn start_uploads(&mut self, client: &mut ClientMachine) {
        let mut shares = self.uploaders.shares();
        while !shares.is_empty() {
            shares.retain(|&share| self.start_next_upload(client, share));
        }
    }

    /// False if the share must wait, or has nothing to upload.
    fn start_next_upload(&mut self, client: &mut ClientMachine, share: Share) -> bool {
        let Some(&ino) = self.uploaders.front(share) else { return false };
        if !self.uploads.admits(share) {
            mark!("contents: an upload waits for room");
            return false;
        }
        if let Some(file) = self.files.get_mut(&ino) {
            if let Some((serial, count)) = file.next_upload() {
                let taken = self.reservations.take(
                    (client, &mut self.outbox),
                    Share { rank: file.handle.rank, ..share },
                    count,
                    Taker::Writer,
                );
                let Some(taken) = taken.transpose() else { return false };
                match taken {
                    Ok(reserved) => {
                        let blocks = file.backlog.begin_upload(&reserved, &self.settings);
                        self.upload(ino, Some(serial), share, reserved, blocks);
                    }
                    Err(errno) => self.on_piece_failed(ino, serial, errno),
                }
            }
            self.files.get_mut(&ino).expect("it was just there").in_line = false;
        }
        self.uploaders.pop(share);
        self.queue_upload(ino);
        true
    }

    pub(super) fn upload(
        &mut self,
        file: Ino,
        piece: Option<u64>,
        share: Share,
        reserved: Reserved,
        blocks: Vec<Vec<Parts>>,
    ) {
        let cost =
            blocks.iter().flatten().map(Parts::length).sum::<usize>().max(self.settings.min_transfer_bytes);
        self.uploads.take(share, cost);
        let named = reserved.names.iter().zip(blocks);
        let blocks =
            named.map(|(&name, runs)| NewBlock { name, key: BlockKey(self.keys.random()), runs }).collect();
        let upload = Upload { file, piece, reserved, share, cost };
        self.outbox.push(Output::Transfer(Transfer(Job::Upload { upload, blocks })));
    }

    pub(super) fn on_uploaded(&mut self, upload: Upload, result: Result<Vec<Extent>, Errno>) {
        let Upload { file: ino, piece, reserved, share, cost } = upload;
        self.uploads.give_back(share, cost);
        let Some(serial) = piece else { return self.on_compaction_uploaded(ino, reserved, result) };
        // The piece may have gone meanwhile, and its file too.
        let Some((share, piece)) =
            self.files.get_mut(&ino).and_then(|file| Some((file.share, file.backlog.uploading(&reserved)?)))
        else {
            return self.reservations.release(&mut self.outbox, reserved);
        };
        match result {
            Ok(extents) => {
                self.fetcher.keep_written(&extents, &piece.extents);
                self.stored.take(share, piece.cost);
                piece.on_stored(extents, reserved);
                self.woken_files.insert(ino);
            }
            Err(errno) => {
                self.reservations.release(&mut self.outbox, reserved);
                self.on_piece_failed(ino, serial, errno);
            }
        }
    }

    fn on_piece_failed(&mut self, ino: Ino, serial: u64, errno: Errno) {
        self.upload_again_from(ino, serial);
        self.on_refused(ino, serial, errno);
    }

    pub(super) fn upload_again_from(&mut self, ino: Ino, serial: u64) {
        let settings = self.settings;
        for reserved in self.woken(ino).backlog.upload_again_from(serial, &settings) {
            self.reservations.release(&mut self.outbox, reserved);
        }
    }
}
