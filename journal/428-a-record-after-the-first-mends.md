# 428. A record of `342b921d` under faults

A tester, which is a model that wrote none of the code, recorded 563,048 calls through 523 faults in 17 runs, and judged them with its own checker. Four runs, with 103 faults, were on RADOS, one of them erasure-coded.

- The record shows no lost data and no wrong answer.
- One alarm was G1755. In the other, `status` said healthy while seals waited over 80 s amid takeovers. The recorder had ended imports by SIGTERM, which probably left their sessions. That was not staged alone.
- Beside the record it staged D1753, C1754, D1756 and A1806.
- Those break eight of 105 promises. Sixty others held, some only in the part that was judged. 36 were not judged: mostly those on security, scale, upgrades and the tools.
- The balancer split nothing, even at 4,500 requests a second on a starved holder, so its splits are still not judged.
- Its new checks were not tried against doctored answers, and it did not confirm that four new faults of Ceph took effect.
