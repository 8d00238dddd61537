"""A wait for room or for a rank should keep nobody from killing the job, or from replacing its mount."""

import subprocess

from library.mounts import ask
from library.processes import start, stopped
from library.rig import case, expected_to_fail, on, staged
from library.servers import servers
from library.space import OUTPUT, leave_room, make_room, small_pool, waits_for_room
from library.waiting import soon, until


@case("A3436")
@expected_to_fail
@on(small_pool)
def a_job_whose_exit_waits_for_room_can_be_killed(cluster, a, _):
    program = f"import os; os.write(os.open('output', os.O_WRONLY | os.O_CREAT), b'x' * {OUTPUT}); os._exit(0)"
    leave_room(cluster)
    job = subprocess.Popen(["python3", "-c", program], cwd=a)
    try:
        staged(until(lambda: waits_for_room(cluster), 60) and job.poll() is None, "the exit did not wait for room")
        job.kill()
        has_gone = soon(lambda: job.poll() is not None, 5)
    finally:
        make_room(cluster), soon(lambda: job.poll() is not None)
    return has_gone, f"5 s after SIGKILL the job {'has gone' if has_gone else 'is still there'}"


@case("G3438")
@expected_to_fail
def a_mount_is_replaced_while_a_job_waits_for_a_silent_rank(cluster, a, _):
    with stopped(servers(cluster)):
        job = start((a / "output").mkdir)
        job.join(2)
        staged(job.is_alive(), "the job did not wait")
        said = ask(cluster, a).communicate()[0]
    job.join(60)
    return "is now served" in said, said.strip()
