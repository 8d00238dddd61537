"""`.snap`: users read snapshots from an ordinary mount."""

import os

from library.commands import snapshot
from library.mounts import mount_with
from library.rig import case
from library.users import ALICE, BOB, shell


@case("F570")
def a_user_restores_a_tree_from_snap(cluster, a, b):
    shell(a, "mkdir -p home/work/far", ALICE)
    cluster.run("pin", "/home/work/far", 1).check_returncode()
    shell(
        a / "home",
        """
        head -c 9M /dev/urandom > work/far/large; echo small > work/small; ln work/small work/far/link
        truncate -s 20M work/sparse; ln -s far/large work/symlink; cp /bin/true work/program
        mkdir many; (cd many; touch $(seq 1500))
        setfattr -n user.colour -v red work/small; cp -a work expected
        refused 'No such file' ls .snap""",
        ALICE,
    )
    snapshot(cluster, "create", "monday")
    shell(a / "home", "echo changed > work/small; mkdir young", ALICE)
    snapshot(cluster, "create", "tuesday")
    shell(
        b / "home",
        """
        [ "$(ls .snap | xargs)" = "monday tuesday" ]; [ "$(ls young/.snap)" = tuesday ]
        [ "$(ls many/.snap/monday)" = "$(ls many)" ]
        [ "$(cat work/.snap/*/small | xargs)" = "small changed" ]
        cp work/.snap/monday/small work/small; rm -r work
        [[ $(ls -a) != *snap* ]]; [ -z "$(find . -path '*.snap*')" ]
        cp -a .snap/monday/work .; diff -r work expected; [ work/small -ef work/far/link ]
        [ "$(getfattr --only-values -n user.colour work/small)" = red ]
        cd .snap/monday/work; ./program; flock -s small cat small; [ -r small ]
        for change in 'touch new' 'touch small' 'rm -f small' 'mkdir d' 'mv small other' 'chmod 777 small' \\
            'truncate -s 0 small' 'ln small ../../../link' 'mv small ../../..' 'setfattr -n user.a small' \\
            'rmdir far' 'ln -s a b' 'mv ../../../young .'; do
            refused Read-only $change
        done
        cmp small ../../../work/small""",
        ALICE,
    )
    snapshot(cluster, "remove", "monday")
    shell(b / "home", """[ "$(ls .snap)" = tuesday ]; refused 'No such file' ls .snap/monday""", ALICE)
    return cluster.run("check").returncode == 0, "restored"


@case("F570")
def snap_opens_no_door_that_was_or_is_shut(cluster, a, b):
    shell(
        a,
        """
        mkdir -p opened/inner closed; echo secret > opened/inner/file; echo plain > closed/file; chmod 700 opened
        echo secret > private; chmod 600 private; echo listed > listed; chmod 600 listed; setfacl -m u:1235:r listed
        cp /usr/bin/id set-id; chmod 4755 set-id""",
        ALICE,
    )
    snapshot(cluster, "create", "s")
    shell(
        b,
        """
        chmod 755 opened private; chmod 700 closed
        cat opened/inner/.snap/s/file .snap/s/opened/inner/file .snap/s/private""",
        ALICE,
    )
    shell(
        b,
        """
        cat opened/inner/file .snap/s/listed; [ ! -u .snap/s/set-id ]
        refused 'No such file' cat opened/inner/.snap/s/file
        for path in .snap/s/opened/inner/file .snap/s/private closed/.snap/s/file; do
            refused 'Permission denied' cat $path
        done""",
        BOB,
    )
    return True, "all were shut"


@case("F570")
def a_real_snap_from_a_mount_with_nosnap_can_be_read_renamed_and_removed(cluster, a, b):
    shell(mount_with(cluster, "c", "nosnap"), "mkdir -p one/.snap two; echo mine | tee one/.snap/file > two/.snap")
    snapshot(cluster, "create", "s")
    shell(a, """[ "$(cat one/.snap/file two/.snap .snap/s/one/.snap/file | xargs)" = "mine mine mine" ]""")
    shell(a, "mv one/.snap one/kept; rm two/.snap")
    seen = [os.listdir(b / path) for path in ("one/.snap", "two/.snap", "one/kept")]
    return seen == [["s"], ["s"], ["file"]], seen


@case("F571")
def a_drain_keeps_snapshots_and_backups_whole(cluster, a, _):
    """Small files lie in their rank's packs, which must outlast it for as long as a snapshot has them, and no longer."""
    (a / "far").mkdir()
    cluster.run("pin", "/far", 1).check_returncode()
    shell(
        cluster.folder,
        f"""
        rankfs() {{ {cluster.binary} --cluster cluster "$@"; }}
        mkdir -p original/inner again; head -c 5M /dev/urandom > original/inner/large
        for n in $(seq 50); do head -c 3000 /dev/urandom > original/$n; done
        cp -a original a/far/work; ln a/far/work/1 a/link; rankfs backup backup --metadata-only; rm -r a/far/work a/link
        rankfs rank drain 1; rankfs check
        diff -r original b/far/.snap/backup-*/work; cmp original/1 b/.snap/backup-*/link
        umount a b; rankfs down; rankfs restore backup; rankfs up --mount again
        diff -r original again/far/work; rankfs rank drain 1; diff -r original again/far/.snap/restored/work
        packs() {{ find cluster/store/data -name 'rank.1.pack.*'; }}
        [ -n "$(packs)" ]; rankfs snapshot remove restored --yes
        while [ -n "$(packs)" ]; do sleep 0.2; done
        diff -r original again/far/work; rankfs check""",
    )
    return True, "both were whole"
