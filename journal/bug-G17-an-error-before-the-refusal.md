# G17. A confined client hears that a rank has too many writers, for a tree outside its path

State: mended

**How it showed.** In a seed with a hostile client, a search for the writers of a tree outside its path got E2BIG, and not a refusal.

**Cause.** The census's error was returned before the client's path had been checked.

**Mend.** The check comes first.

**Test.** `sealing::a_confined_client_is_refused_the_writers_of_a_tree_outside_its_path_before_any_other_error` in the simulator.

**Cost.** None.
