# H17. A name in a user's own directory revokes the root from every cache

State: mended

**How it showed.** In the simulator. A user made a file with a name of eight chosen bytes, and a bystander lost its capability for the root's attributes. By reading, a rename of it between ranks would lock the root too, for as long as its outcome was in doubt.

**Cause.** Capabilities and locks are named by a hash. A collision gives no wrong answer, but the hash of a name was XXH3, which is easily run backwards. So a user could aim at any name or inode.

**Mend.** Names are hashed with BLAKE3 (`Resource::name`).

**Test.** `doors::no_name_in_ones_own_directory_takes_the_root_from_everybodys_cache`, in the simulator.

**Cost.** A dearer hash for each name, in clients and ranks. Not measured. Messages and prepared transactions carry these hashes, so both formats have changed, and a spread directory chooses other ranks.

**Review.** Somebody else searched for another place that hashes a name into a capability or a lock. Clients, ranks and the hostile client all call `Resource::name`.
