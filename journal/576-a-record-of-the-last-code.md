# 576. A record of the last code under faults

A tester (a model) that wrote none of the code recorded what clients sent and got back, on `968c2e3c`, through over 1,000 faults on each store. Upgrades, replaced mounts, killed mounts and backups were among them.
The record shows no lost data and no wrong answer.
