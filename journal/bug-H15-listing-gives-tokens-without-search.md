# H15. A listing gives tokens for files that may not be reached

State: mended

**How it showed.** A credential that squashes root listed root's directory of mode 0744, which others may read and not search.
It was sent a token for the file in it. With a token a file counts as inside, so only its own mode guarded it.

**Cause.** Every answer that names a file brought a token, even a listing without attributes.

**Mend.** A listing of a directory that only root may search brings a squashed credential the names alone, in a snapshot too.

**Test.** `a_squashed_client_gets_no_token_from_a_directory_that_it_may_only_list`.

**Cost.** None.

**Review.** Somebody else read every other query that names a file: a whole directory, a sealed page, a look-up, a shadow and layouts all need the right to search. The outcome of a link or a `setattr` brings a token only for a file that could be reached already.
