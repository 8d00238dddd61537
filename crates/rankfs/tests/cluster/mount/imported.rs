//! Files that were imported without their contents.

use super::Mounts;

#[test]
fn they_never_read_as_zeros_and_the_advised_rsync_fills_them() {
    Mounts::start().sh(r#"
        mkdir source
        for name in copied linked overwritten; do head -c 100000 /dev/urandom > source/$name; done
        ln source/linked source/second-name; touch source/empty
        listing='%y %m %U %G %s %T@ %n %D %i %P\0%l\0'
        advice=$(find source -printf "$listing" | $RANKFS import /old --listing - | grep -o 'rsync -aH.*SOURCE')

        refused() { if "$@" 2>error >/dev/null; then exit 1; fi; grep -q 'Input/output error' error; }
        cat a/old/empty
        refused cat a/old/copied
        refused dd if=/dev/zero of=a/old/copied bs=10 count=1 conv=notrunc
        refused dd if=/dev/zero of=a/old/copied bs=10 count=1 conv=notrunc oflag=append
        refused truncate -s 10 a/old/copied
        chmod 600 a/old/copied; touch a/old/copied
        refused cat b/old/copied

        echo new > a/old/overwritten
        test "$(cat b/old/overwritten)" = new
        ${advice% SOURCE} source/ a/old/
        diff -r source b/old
        test b/old/linked -ef b/old/second-name
    "#);
}
