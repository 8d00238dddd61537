//! Asynchronous compound operations on one pool. Each is atomic, and takes one round trip.

use std::{
    collections::BTreeMap,
    ffi::{CStr, CString, c_int, c_void},
    io,
    mem::ManuallyDrop,
    ptr::{null, null_mut},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
    thread,
    time::Duration,
};

use async_lock::{OnceCell, Semaphore};
use bytes::Bytes;
use futures::channel::oneshot;

use super::{
    cluster::Cluster,
    exit,
    ffi::{self, Api, Handle, check},
};
use crate::{PerProcess, Reserve, locks::Mutex};

/// Further operations wait their turn, without holding a thread.
const MAX_IN_FLIGHT: usize = 2048;

pub struct Pool {
    pub cluster: ManuallyDrop<Cluster>,
    pub name: String,
    /// The Ceph cluster's id and the pool's.
    pub identity: ([u8; 40], i64),
    /// Set when another connection has taken this one's place.
    pub retired: OnceCell<()>,
    /// Its key has turned out to have [no other right](super::create_only) to write.
    pub only_creates: AtomicBool,
    io: Handle,
    slots: Arc<Semaphore>,
}

// SAFETY: an I/O context may be used from many threads, as long as none changes its settings.
unsafe impl Send for Pool {}
unsafe impl Sync for Pool {}

/// A part of a write. If any fails, none takes effect.
#[derive(Clone)]
pub enum Step {
    MustExist,
    MustBeNew,
    /// Fails with `ERANGE` or `EOVERFLOW` unless it is the object's [version](Snapshot::version).
    MustHaveVersion(u64),
    /// Fails with `ECANCELED` unless the attribute is this number.
    MustEqual(&'static CStr, u64),
    /// Fails with `ECANCELED` if the attribute is there.
    MustLack(&'static CStr),
    /// Fails with `ECANCELED` if the attribute is above this number.
    MustNotExceed(&'static CStr, u64),
    Set(&'static CStr, u64),
    Write(u64, Bytes),
    Replace(Bytes),
    Remove,
    /// A class, its method, and the input.
    Call(&'static CStr, &'static CStr, Bytes),
}

/// An object as of one instant. librados writes into this until the operation completes.
pub struct Snapshot {
    api: &'static Api,
    pub size: u64,
    /// Each write takes the next of its placement group, so none comes twice under one name.
    pub version: u64,
    pub data: Vec<u8>,
    filled: usize,
    attributes: Handle,
}

// SAFETY: the iterator of attributes is plain memory, which only the owner touches.
unsafe impl Send for Snapshot {}

/// The operations that librados has, by the number that their callback gets. What they write to is kept here, and
/// not by their futures, which may be dropped. A connection that is shut down makes no more callbacks, so its entries
/// are then removed.
static IN_FLIGHT: PerProcess<Mutex<BTreeMap<usize, InFlight>>> = PerProcess::new(Mutex::default);
static NEXT_NUMBER: AtomicUsize = AtomicUsize::new(0);

struct InFlight {
    /// Its pool's, and so tells which that is.
    slots: Arc<Semaphore>,
    /// The object, if this is a write into the reserve.
    forced: Option<String>,
    /// It gets the result, and the object's version.
    finish: Box<dyn FnOnce(c_int, u64) + Send>,
}

impl Pool {
    pub fn open(cluster: Cluster, name: &str) -> io::Result<Arc<Self>> {
        let (api, c_name, mut io, mut fsid) = (cluster.api, CString::new(name)?, null_mut(), [0; 40]);
        // SAFETY: the cluster is connected, and the name and the buffer outlive the calls.
        let pool_id = unsafe {
            check((api.cluster_fsid)(cluster.handle, fsid.as_mut_ptr(), fsid.len()))?;
            check((api.ioctx_create)(cluster.handle, c_name.as_ptr(), &mut io))?;
            (api.ioctx_get_id)(io)
        };
        exit::shut_down_at_exit(&cluster);
        Ok(Arc::new(Self {
            cluster: ManuallyDrop::new(cluster),
            name: name.to_owned(),
            identity: (fsid, pool_id),
            retired: OnceCell::new(),
            only_creates: AtomicBool::new(false),
            io,
            slots: Arc::new(Semaphore::new(MAX_IN_FLIGHT)),
        }))
    }

    pub async fn write(&self, object: &str, steps: &[Step], reserve: Reserve) -> io::Result<()> {
        let flags = if reserve == Reserve::Used { ffi::FULL_FORCE } else { ffi::FULL_TRY };
        let forced = (reserve == Reserve::Used).then(|| object.to_owned());
        let (api, object) = (self.cluster.api, CString::new(object)?);
        // SAFETY: librados copies what each step is given, and needs the operation only until it is sent.
        let start = move |completion, _| unsafe {
            let op = (api.create_write_op)();
            steps.iter().for_each(|step| step.add_to(api, op));
            let code =
                (api.aio_write_op_operate)(op, self.io, completion, object.as_ptr(), null_mut(), flags);
            (api.release_write_op)(op);
            code
        };
        self.submit((), forced, start).await.map(drop)
    }

    /// An OSD that is past its fail-safe limit drops writes into the reserve with no answer, and librados does not send
    /// them again. An object's writes are answered in order, so a later one, which changes nothing, shows that up.
    pub async fn has_lost_a_write(&self, object: &str) -> bool {
        let is_meant =
            |it: &InFlight| Arc::ptr_eq(&it.slots, &self.slots) && it.forced.as_deref() == Some(object);
        let oldest = IN_FLIGHT.get().lock().iter().find(|(_, it)| is_meant(it)).map(|(number, _)| *number);
        let Some(oldest) = oldest else { return false };
        _ = self.write(object, &[Step::MustExist, Step::MustBeNew], Reserve::Used).await;
        // Callbacks run on several threads.
        crate::sleep(Duration::from_millis(500)).await;
        IN_FLIGHT.get().lock().contains_key(&oldest)
    }

    /// The object's size, with up to `length` bytes from `offset`, and its attributes if they are wanted.
    pub async fn read(
        &self,
        object: &str,
        offset: u64,
        length: usize,
        attributes: bool,
    ) -> io::Result<Snapshot> {
        let (api, object) = (self.cluster.api, CString::new(object)?);
        let blank = Snapshot {
            api,
            size: 0,
            version: 0,
            data: Vec::with_capacity(length),
            filled: 0,
            attributes: null_mut(),
        };
        // SAFETY: `submit` keeps the snapshot in place until the operation completes.
        let start = move |completion, into: *mut Snapshot| unsafe {
            let op = (api.create_read_op)();
            (api.read_op_stat)(op, &raw mut (*into).size, null_mut(), null_mut());
            if attributes {
                (api.read_op_getxattrs)(op, &raw mut (*into).attributes, null_mut());
            }
            // To RADOS, a length of zero means the whole object.
            if length > 0 {
                (api.read_op_read)(
                    op,
                    offset,
                    length,
                    (*into).data.as_mut_ptr(),
                    &raw mut (*into).filled,
                    null_mut(),
                );
            }
            let code = (api.aio_read_op_operate)(op, self.io, completion, object.as_ptr(), 0);
            (api.release_read_op)(op);
            code
        };
        let (mut snapshot, version) = self.submit(blank, None, start).await?;
        snapshot.version = version;
        // SAFETY: librados has written this many bytes.
        unsafe { snapshot.data.set_len(snapshot.filled.min(length)) };
        Ok(snapshot)
    }

    /// `start` sends an operation with the completion that it is given, and may point it at `output`. The object's version comes
    /// back with that.
    async fn submit<T: Send + 'static>(
        &self,
        output: T,
        forced: Option<String>,
        start: impl FnOnce(Handle, *mut T) -> c_int,
    ) -> io::Result<(T, u64)> {
        let (api, slot) = (self.cluster.api, self.slots.acquire_arc().await);
        let (done, finished) = oneshot::channel();
        // SAFETY: the output stays where it is until `finish` is called or dropped, and neither happens while librados
        // may write to it. A sent operation holds its own reference to the completion.
        unsafe {
            let _staying = exit::stay()?;
            let (number, mut output) = (NEXT_NUMBER.fetch_add(1, Ordering::Relaxed), vec![output]);
            let place = output.as_mut_ptr();
            let finish = Box::new(move |code, version| {
                drop(slot);
                _ = done.send((code, version, output));
            });
            IN_FLIGHT.get().lock().insert(number, InFlight { slots: self.slots.clone(), forced, finish });
            let mut completion = null_mut();
            let mut code = (api.aio_create_completion2)(number as *mut c_void, complete, &mut completion);
            if code >= 0 {
                code = start(completion, place);
                (api.aio_release)(completion);
            }
            check(code).inspect_err(|_| drop(IN_FLIGHT.get().lock().remove(&number)))?;
        }
        let (code, version, mut output) = finished.await.map_err(io::Error::other)?;
        check(code).map(|()| (output.swap_remove(0), version))
    }

    /// Blocks while it walks the whole pool.
    pub fn list(&self, wanted: impl Fn(&str) -> bool) -> io::Result<Vec<String>> {
        let (api, mut listing, mut entry, mut names) = (self.cluster.api, null_mut(), null(), Vec::new());
        let _staying = exit::stay()?;
        // SAFETY: an entry is valid until the next call, and the listing is closed once.
        unsafe {
            check((api.nobjects_list_open)(self.io, &mut listing))?;
            let end = loop {
                if let Err(error) =
                    check((api.nobjects_list_next)(listing, &mut entry, null_mut(), null_mut()))
                {
                    break error;
                }
                let name = CStr::from_ptr(entry).to_string_lossy();
                if wanted(&name) {
                    names.push(name.into_owned());
                }
            };
            (api.nobjects_list_close)(listing);
            if end.kind() == io::ErrorKind::NotFound { Ok(names) } else { Err(end) }
        }
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        // SAFETY: the field is not used again.
        let (cluster, slots) = (unsafe { ManuallyDrop::take(&mut self.cluster) }, self.slots.clone());
        // The small I/O context is never destroyed: reads in flight use it, and afterwards librados forbids that.
        // Shutting down waits for librados's threads, and the last user may be on a thread that must not wait.
        // If no thread can be started, the connection is left as it is.
        let cluster = ManuallyDrop::new(cluster);
        _ = thread::Builder::new().spawn(move || {
            let cluster = ManuallyDrop::into_inner(cluster);
            let Ok(_staying) = exit::stay() else { return };
            drop(cluster);
            IN_FLIGHT.get().lock().retain(|_, operation| !Arc::ptr_eq(&operation.slots, &slots));
        });
    }
}

/// Fails every operation that is open. No connection may be left that could still write to them.
pub fn end_operations() {
    let open = std::mem::take(&mut *IN_FLIGHT.get().lock());
    drop(open);
}

/// Runs on a thread of librados's, and must not block.
unsafe extern "C" fn complete(completion: Handle, number: *mut c_void) {
    let operation = IN_FLIGHT.get().lock().remove(&(number as usize));
    if let (Some(operation), Ok(api)) = (operation, ffi::api()) {
        // SAFETY: the completion is live during its callback.
        let (code, version) =
            unsafe { ((api.aio_get_return_value)(completion), (api.aio_get_version)(completion)) };
        (operation.finish)(code, version);
    }
}

impl Step {
    /// `op` must be a live write operation.
    unsafe fn add_to(&self, api: &Api, op: Handle) {
        // SAFETY: every pointer is valid for the length given with it, during its call.
        unsafe {
            let compare = |name: &CStr, how, value: u64| {
                (api.write_op_cmpxattr)(op, name.as_ptr(), how, digits(value).as_ptr(), DIGITS)
            };
            match self {
                Self::MustExist => (api.write_op_assert_exists)(op),
                Self::MustBeNew => (api.write_op_create)(op, ffi::CREATE_EXCLUSIVE, null()),
                Self::MustHaveVersion(version) => (api.write_op_assert_version)(op, *version),
                Self::MustEqual(name, value) => compare(name, ffi::COMPARE_EQUAL, *value),
                // The OSD takes a missing one for empty.
                Self::MustLack(name) => {
                    (api.write_op_cmpxattr)(op, name.as_ptr(), ffi::COMPARE_EQUAL, b"".as_ptr(), 0)
                }
                Self::MustNotExceed(name, value) => compare(name, ffi::COMPARE_AT_LEAST, *value),
                Self::Set(name, value) => {
                    (api.write_op_setxattr)(op, name.as_ptr(), digits(*value).as_ptr(), DIGITS)
                }
                Self::Write(offset, data) => (api.write_op_write)(op, data.as_ptr(), data.len(), *offset),
                Self::Replace(data) => (api.write_op_write_full)(op, data.as_ptr(), data.len()),
                Self::Remove => (api.write_op_remove)(op),
                Self::Call(class, method, input) => {
                    let (class, method) = (class.as_ptr(), method.as_ptr());
                    (api.write_op_exec)(op, class, method, input.as_ptr(), input.len(), null_mut())
                }
            }
        }
    }
}

const DIGITS: usize = 20;

/// The C API compares attributes as text, so numbers have a fixed width.
fn digits(number: u64) -> String {
    format!("{number:0DIGITS$}")
}

impl Snapshot {
    /// The attributes that hold numbers. They can be taken once.
    pub fn take_numbers(&mut self) -> Vec<(CString, u64)> {
        let (mut name, mut value, mut length, mut numbers) = (null(), null(), 0, Vec::new());
        // SAFETY: the iterator is live, and what it gives is valid until its next call.
        unsafe {
            while (self.api.getxattrs_next)(self.attributes, &mut name, &mut value, &mut length) >= 0
                && !name.is_null()
            {
                if length == DIGITS
                    && let Ok(number) =
                        String::from_utf8_lossy(std::slice::from_raw_parts(value, length)).parse()
                {
                    numbers.push((CStr::from_ptr(name).to_owned(), number));
                }
            }
        }
        numbers
    }
}

impl Drop for Snapshot {
    fn drop(&mut self) {
        if !self.attributes.is_null() {
            // SAFETY: the operation that filled the iterator is over.
            unsafe { (self.api.getxattrs_end)(self.attributes) }
        }
    }
}
