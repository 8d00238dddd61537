//! The part of librados's C API that we use, found at run time so that the build needs no Ceph.

use std::{
    ffi::{c_char, c_int, c_void},
    sync::LazyLock,
};

use libloading::Library;

use crate::SetupError;

/// Any of librados's opaque pointers.
pub type Handle = *mut c_void;
pub type Text = *const c_char;
pub type Callback = unsafe extern "C" fn(completion: Handle, argument: *mut c_void);

pub const CREATE_EXCLUSIVE: c_int = 1;
pub const COMPARE_EQUAL: u8 = 1;
/// True if the value that we give is at least the stored one.
pub const COMPARE_AT_LEAST: u8 = 4;
/// On a full pool, fail if the write needs space, rather than wait.
pub const FULL_TRY: c_int = 64;
/// Write to a full pool, as Ceph's own metadata servers do, until an OSD reaches its fail-safe limit.
pub const FULL_FORCE: c_int = 128;

macro_rules! api {
    ($(fn $name:ident($($argument:ty),*) $(-> $result:ty)?;)*) => {
        pub struct Api {
            $(pub $name: unsafe extern "C" fn($($argument),*) $(-> $result)?,)*
        }

        impl Api {
            fn load(file: &str) -> Result<Self, libloading::Error> {
                // SAFETY: the signatures are those of librados.h, and the library is never unloaded.
                unsafe {
                    let library = Box::leak(Box::new(Library::new(file)?));
                    Ok(Self { $($name: *library.get(concat!("rados_", stringify!($name)).as_bytes())?,)* })
                }
            }
        }
    };
}

api! {
    fn create(*mut Handle, Text) -> c_int;
    fn conf_read_file(Handle, Text) -> c_int;
    fn conf_set(Handle, Text, Text) -> c_int;
    fn conf_get(Handle, Text, *mut c_char, usize) -> c_int;
    fn connect(Handle) -> c_int;
    fn shutdown(Handle);
    fn mon_command(Handle, *const Text, usize, Text, usize, *mut *mut c_char, *mut usize, *mut *mut c_char, *mut usize) -> c_int;
    fn buffer_free(*mut c_char);
    fn cluster_fsid(Handle, *mut u8, usize) -> c_int;
    fn ioctx_create(Handle, Text, *mut Handle) -> c_int;
    fn ioctx_get_id(Handle) -> i64;

    fn nobjects_list_open(Handle, *mut Handle) -> c_int;
    fn nobjects_list_next(Handle, *mut Text, *mut Text, *mut Text) -> c_int;
    fn nobjects_list_close(Handle);

    fn aio_create_completion2(*mut c_void, Callback, *mut Handle) -> c_int;
    fn aio_get_return_value(Handle) -> c_int;
    fn aio_get_version(Handle) -> u64;
    fn aio_release(Handle);

    fn create_write_op() -> Handle;
    fn release_write_op(Handle);
    fn write_op_assert_exists(Handle);
    fn write_op_assert_version(Handle, u64);
    fn write_op_cmpxattr(Handle, Text, u8, *const u8, usize);
    fn write_op_setxattr(Handle, Text, *const u8, usize);
    fn write_op_create(Handle, c_int, Text);
    fn write_op_write(Handle, *const u8, usize, u64);
    fn write_op_write_full(Handle, *const u8, usize);
    fn write_op_remove(Handle);
    fn write_op_exec(Handle, Text, Text, *const u8, usize, *mut c_int);
    fn aio_write_op_operate(Handle, Handle, Handle, Text, *mut libc::time_t, c_int) -> c_int;

    fn create_read_op() -> Handle;
    fn release_read_op(Handle);
    fn read_op_stat(Handle, *mut u64, *mut libc::time_t, *mut c_int);
    fn read_op_read(Handle, u64, usize, *mut u8, *mut usize, *mut c_int);
    fn read_op_getxattrs(Handle, *mut Handle, *mut c_int);
    fn getxattrs_next(Handle, *mut Text, *mut *const u8, *mut usize) -> c_int;
    fn getxattrs_end(Handle);
    fn aio_read_op_operate(Handle, Handle, Handle, Text, c_int) -> c_int;
}

pub fn api() -> Result<&'static Api, SetupError> {
    static API: LazyLock<Result<Api, SetupError>> = LazyLock::new(|| load("librados.so.2"));
    API.as_ref().map_err(Clone::clone)
}

fn load(file: &str) -> Result<Api, SetupError> {
    Api::load(file).map_err(|error| {
        SetupError::Wrong(format!("cannot load librados ({error}): install librados2, from Ceph 16 or later"))
    })
}

/// librados returns a negated errno.
pub fn check(code: c_int) -> std::io::Result<()> {
    if code < 0 { Err(std::io::Error::from_raw_os_error(-code)) } else { Ok(()) }
}

#[test]
fn a_missing_library_names_the_package() {
    let error = load("librados.so.absent").err().expect("there is no such library");
    assert!(error.to_string().contains("install librados2"), "{error}");
}
