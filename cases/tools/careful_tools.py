"""What purges, backups and restores must spare by default, and what commands must take as people write it."""

import fcntl
import multiprocessing
import os
import signal
import struct
import subprocess
import time
from pathlib import Path

from library.commands import shell
from library.rig import case, fails, staged

AS_A_STRANGER = "setpriv --reuid 4321 --regid 4321 --clear-groups"
DEPLOY = Path(__file__).resolve().parents[2] / "deploy"


@case("A2362")
def a_purge_spares_what_has_just_been_moved_in_from_a_disk(cluster, *_):
    script = """mkdir a/scratch; echo reads > reads; touch -d '90 days ago' reads; mv reads a/scratch
        rankfs find /scratch --unused-for 30d --delete; test -e a/scratch/reads
        refused find /scratch --unused-for 6m --delete >&2
        rankfs find /scratch --unused-for 30d --unchanged-for 0s"""
    return (found := shell(cluster, script).split()) == ["/scratch/reads"], f"without the rule it finds {found}"


@case("A2362")
def a_purge_spares_what_has_just_been_moved_in_with_its_directory(cluster, a, _):
    shell(cluster, "mkdir -p scratch/stays project/run/deep; touch scratch/stays/f project/run/deep/f", a)
    cluster.run("pin", "/project", 1).check_returncode()
    # Nobody can backdate a ctime, so these have to grow old.
    time.sleep(8)
    began = time.monotonic()
    script = """mv project/run scratch; touch scratch/run/new; rankfs find /scratch --unused-for 7s
        rankfs find /scratch/run/deep --unused-for 7s"""
    found = shell(cluster, script, a).split()
    is_well = found == ["/scratch/stays/f"]
    staged(is_well or time.monotonic() - began < 7, "the move was older than the age before the scans had ended")
    return is_well, f"a purge would take {found}"


@case("A2363")
def a_backups_snapshot_is_removed_only_with_yes(cluster, *_):
    script = """rankfs backup backups --metadata-only >&2; name=$(rankfs snapshot list | grep -o 'backup-[0-9]*')
        refused snapshot remove $name; rankfs snapshot list | grep $name >&2
        refused snapshot create backup-1; refused snapshot create restored
        rankfs snapshot remove $name --yes; test -z "$(rankfs snapshot list)" """
    return "would be lost" in (said := shell(cluster, script)), said


@case("A2364")
def a_backup_into_its_own_file_system_is_refused(cluster, a, _):
    script = f"""ln -s a link; mkdir bind; mount --bind a bind
        for folder in a a/new/deep {a}/new link/new bind/new missing/../a/new; do refused backup $folder; done
        refused repair --aside a/new; test -z "$(rankfs snapshot list)" """
    said = shell(cluster, script)
    return said.count("in this very file system") == 6 and not os.listdir(a), said


@case("A2365")
def only_root_sees_backups_under_snap(cluster, *_):
    script = f"""mkdir a/home; echo secret > a/home/f; rankfs backup backups --metadata-only >&2; chmod 700 a/home
        name=$(ls b/.snap); cat b/.snap/$name/home/f
        {AS_A_STRANGER} cat b/.snap/$name/home/f || echo refused
        rankfs snapshot create open; {AS_A_STRANGER} ls b/.snap
        {AS_A_STRANGER} cat b/.snap/$name/home/f || echo refused"""
    return (said := shell(cluster, script).split()) == ["secret", "refused", "open", "refused"], str(said)


LATER_WORK = """mkdir a/far; rankfs pin /far 1; head -c 5M /dev/urandom > early; head -c 6M /dev/urandom > late
    cp early a/far/early; echo small > a/small; rankfs backup backups --metadata-only
    cp late a/far/late; echo later >> a/small; rm a/far/early; rankfs snapshot create since; sync a/small a/far/late a/far
    """


def kill_daemons(cluster):
    status = cluster.status()
    for daemon in status["ranks"] + status["standbys"] + status["monitors"]:
        os.kill(daemon["pid"], signal.SIGKILL)
    cluster.run("down").check_returncode()


def restore_after_later_work(cluster, *words):
    shell(cluster, LATER_WORK + "umount a b")
    kill_daemons(cluster)
    return shell(cluster, f"rankfs restore backups {' '.join(words)}")


def objects(cluster, pattern):
    return list((cluster.folder / "cluster/store").rglob(pattern))


@case("A2366")
def a_restore_keeps_the_later_work_and_can_be_undone(cluster, *_):
    said = restore_after_later_work(cluster)
    script = """rankfs up; rankfs mount a; cmp early a/far/early; test ! -e a/far/late; rankfs check
        rankfs credential issue stolen; rankfs credential revoke stolen; refused snapshot remove restored
        rm a/far/early; echo between > a/between; refused restore --undo --yes; rankfs down; refused restore --undo
        rankfs restore --undo --yes; refused restore --undo --yes; rankfs up; rankfs mount b
        cmp late b/far/late; test "$(echo $(cat b/small))" = 'small later'; test ! -e b/between -a ! -e b/far/early
        cmp late b/.snap/since/far/late; cmp early b/.snap/backup-*/far/early; rankfs check
        ! timeout 20 touch a/left-running || exit 1; umount -l a; rankfs credential list | grep 'stolen.*REVOKED'
        rm b/far/late; rankfs snapshot remove since; rankfs snapshot remove --yes $(ls b/.snap); umount b"""
    shell(cluster, script)
    # What the restore had sealed must be freed.
    deadline = time.monotonic() + 120
    while objects(cluster, "block.*") and time.monotonic() < deadline:
        time.sleep(0.2)
    left = objects(cluster, "block.*") + objects(cluster, "replaced.*")
    return "--undo" in said and not left, f"{said}; left: {left}"


@case("A2366")
def two_restores_are_undone_in_turn_and_a_third_still_works(cluster, *_):
    restore_after_later_work(cluster)
    script = """look() { rankfs up >&2; rankfs check >&2; echo $(rankfs fs ls /far); }
        look; rankfs fs touch /far/between; rankfs down; rankfs restore backups >&2; look
        for _ in 1 2; do rankfs down; rankfs restore --undo --yes >&2; look; done
        rankfs down; rankfs restore backups >&2; look"""
    seen = shell(cluster, script).splitlines()
    return seen == ["early", "early", "between early", "late", "early"], str(seen)


@case("A2366")
def a_backup_after_an_undone_restore_is_its_folders_latest(cluster, *_):
    restore_after_later_work(cluster)
    script = """rankfs up; rankfs backup backups --metadata-only; rankfs down; rankfs restore --undo --yes
        rankfs up; rankfs backup backups --metadata-only; rankfs down; rankfs restore backups --yes; rankfs up; rankfs check"""
    shell(cluster, script)
    return (seen := shell(cluster, "rankfs fs ls /far").split()) == ["late"], f"the latest backup had {seen}"


@case("A2366")
def a_restore_that_cannot_keep_the_later_work_needs_yes(cluster, *_):
    shell(cluster, LATER_WORK + "umount a b; rankfs down")
    (damaged := objects(cluster, "rank.1.manifest")[0]).write_bytes(b"rot")
    said = shell(cluster, "refused restore backups")
    is_untouched = damaged.read_bytes() == b"rot" and not objects(cluster, "replaced.*")
    shell(cluster, "rankfs restore backups --yes; refused restore --undo --yes; rankfs up; rankfs check")
    return "--yes" in said and is_untouched, said


@case("A2366")
def what_a_restore_has_kept_goes_with_its_snapshot(cluster, *_):
    restore_after_later_work(cluster)
    assert objects(cluster, "replaced.*")
    said = shell(cluster, "rankfs up; rankfs snapshot remove restored --yes; rankfs down; refused restore --undo --yes")
    return "nothing to go back to" in said and not objects(cluster, "replaced.*"), said


@case("A2367")
def a_process_with_an_empty_environment_belongs_to_its_ancestors_job(cluster, a, _):
    loop = f"import os\nwhile True: os.mkdir('{a}/d'); os.rmdir('{a}/d')"
    words = ["sh", "-c", 'env - /usr/bin/python3 -c "$0"; true', loop]
    job = subprocess.Popen(words, env={"SLURM_JOB_ID": "4711"}, start_new_session=True)
    deadline = time.monotonic() + 30
    while "4711" not in (top := cluster.run("top", "--by", "job", "--json").stdout) and time.monotonic() < deadline:
        pass
    os.killpg(job.pid, signal.SIGKILL)
    return '"4711"' in top, top


@case("A2367")
def a_limit_that_could_match_no_job_is_refused(cluster, *_):
    names = "4711_3 '4711_[1-9]' 4711.0 4711.batch 4711+1 4711,4712"
    script = f"""for job in {names}; do refused limit --job $job 10 >&2; done
        rankfs limit --job 4711.pbs01 1k >&2; rankfs limit --job 4711 200/s --json; rankfs limit --job 4711 NONE >&2"""
    return ":200" in (said := shell(cluster, script)) and ":1000" in said, said


@case("A2368")
def forms_with_one_meaning_are_taken(cluster, *_):
    script = """rankfs find / --older-than 30D --larger-than +.5G; refused find / --smaller-than +1M
        rankfs snapshot create 2027-01-09T10:00:00+00:00; rankfs quota set / --bytes unlimited --files 1k
        refused quota set / --bytes 50TB
        rankfs credential issue node1.example.org --days 30d; rankfs credential issue node1.example.com
        rankfs fs ls --credential node1.example.org /; rankfs credential revoke node1.example.org
        rankfs fs ls --credential node1.example.com /; refused credential issue .x; refused credential issue x --days 36h
        rankfs credential list"""
    return (said := shell(cluster, script)).count("REVOKED") == 1, said


@case("A2369")
def a_mount_from_fstab_takes_the_words_of_mount_and_can_be_remounted(cluster, *_):
    script = f"""mkdir sbin lab; ln -s {cluster.binary} sbin/mount.rankfs; mount -t overlay -o lowerdir=$PWD/sbin:/usr/sbin none /usr/sbin
        echo "$PWD/cluster $PWD/lab rankfs _netdev,strictatime,dirsync,lazytime,nosnap 0 0" > fstab; mount --bind fstab /etc/fstab
        mount $PWD/lab; trap 'umount lab' EXIT; echo kept > lab/f
        mount -o remount,ro $PWD/lab; touch lab/g || findmnt -no OPTIONS lab
        mount -o remount,root=/other $PWD/lab 2>&1 || mount -o remount,rw $PWD/lab; touch lab/g; findmnt -no OPTIONS lab"""
    first, refusal, second = shell(cluster, script).splitlines()
    kept = all({"nosuid", "nodev", "sync"} <= set(options.split(",")) for options in (first, second))
    return kept and first.startswith("ro,") and "cannot change root=" in refusal, f"{first}; {refusal}; {second}"


@case("A2370")
def getlk_names_only_a_process_of_its_own_node(_, a, b):
    def hold(ready):
        with open(a / "db", "w") as file:
            fcntl.lockf(file, fcntl.LOCK_EX), ready.set(), signal.pause()

    def blamed(mount):
        with open(mount / "db") as file:
            answer = fcntl.fcntl(file, fcntl.F_GETLK, struct.pack("hhqqi4x", fcntl.F_WRLCK, 0, 0, 0, 0))
        return struct.unpack("hhqqi4x", answer)[::4]

    (holder := multiprocessing.Process(target=hold, args=[ready := multiprocessing.Event()])).start()
    assert ready.wait(60)
    seen = [blamed(a), blamed(b)]
    holder.kill()
    return seen == [(fcntl.F_WRLCK, holder.pid), (fcntl.F_WRLCK, 0)], f"{seen}, and the holder is {holder.pid}"


@case("A2371")
def pin_moves_a_file_with_two_names(cluster, a, b):
    script = """mkdir -p a/home/{pkgs,env}; for i in {1..20}; do echo $i > a/home/pkgs/$i; ln a/home/{pkgs,env}/$i; done
        rankfs pin /home 1; rankfs fs stat /home/{pkgs,env}/{1..20} | grep -c '^rank: *1' || true
        diff -r a/home/pkgs b/home/env; rm -r a/home/pkgs; rankfs check >&2"""
    moved = int(shell(cluster, script))
    return moved == 40 and not fails(os.stat, b / "home/env/20"), f"{moved} of 40 names lead to rank 1"


@case("A2372")
def the_packages_keep_updatedb_out(cluster, *_):
    seen = []
    for text in ('PRUNEFS="NFS lustre"\n', '# PRUNEFS="x"\nPRUNEFS = "9p fuse.rankfs afs"\n', 'PRUNEPATHS="/tmp"'):
        (settings := cluster.folder / "updatedb.conf").write_text(text)
        for _ in range(2):
            subprocess.run([DEPLOY / "spare-from-updatedb", settings], check=True)
        seen.append(settings.read_text().splitlines()[-1].split('"')[1].split())
    ours = ["fuse.rankfs", "fuseblk.rankfs"]
    return seen == [["NFS", "lustre", *ours], ["9p", ours[0], "afs", ours[1]], ours], str(seen)
