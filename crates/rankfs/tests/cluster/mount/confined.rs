//! A mount whose credential is confined to a path.

use super::Mounts;

#[test]
fn it_shows_that_path_alone_and_everything_works_there() {
    let mounts = Mounts::start();
    mounts.sh(r#"
        mkdir -p a/secret a/one/lab/near c
        $RANKFS pin /one/lab/near 0
        echo hidden > a/secret/hidden
        head -c 100000 /dev/urandom > a/secret/reference
        ln a/secret/reference a/one/lab/reference
        ln -s ../../secret/hidden a/one/lab/door
        $RANKFS credential issue lab --path /one/lab --out kit
        if $RANKFS --cluster kit mount c -o root=/secret; then exit 1; fi
        $RANKFS --cluster kit mount c
        trap 'fusermount3 -uz c' EXIT

        test "$(echo c/*)" = "c/door c/near c/reference"
        if cat c/door; then exit 1; fi
        cp -a "$SOURCE/crates/proto" c/copy; mv c/copy c/near; diff -r "$SOURCE/crates/proto" c/near/copy
        df c >/dev/null

        # A file that lives outside, by the name that it has inside.
        cmp c/reference a/secret/reference
        head -c 100000 /dev/urandom >> c/reference
        chmod 600 c/reference; touch c/reference; flock c/reference true
        ln c/reference c/near/second; cat c/near/second >/dev/null; rm c/near/second
        truncate -s 150000 c/reference
        mv c/reference c/near/reference; cmp c/near/reference a/secret/reference

        # Open files outlive their names.
        ln a/secret/hidden a/one/lab/lent
        exec 3<>c/own 4<>c/lent
        ln c/lent c/brief; stat c/brief >/dev/null; rm c/brief c/own
        echo more >&3; echo public >&4; sync /dev/fd/3 /dev/fd/4
        exec 3>&- 4>&-
        test "$(cat a/secret/hidden)" = public

        rm -r c/*
        $RANKFS check
    "#);
}
