# G17. A confined client hears that a rank has too many writers, for a tree outside its path

State: mended

**How it showed.** In a seed with a hostile client, a search for the writers of a tree outside its path got E2BIG, and not a refusal.

**Cause.** The census's error was returned before the client's path had been checked.

**Mend.** The check comes first.

**Test.** None of its own. `seeds::sixty_seeds_with_a_hostile_client_pass` showed it, and later changes may move that seed.

**Cost.** None.
