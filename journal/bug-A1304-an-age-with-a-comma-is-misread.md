# A1304. An age with a comma is misread

State: mended

**Found by.** A tester, which was a model, on real processes: `site/an-age-with-a-comma-is-misread.py`.

**How it showed.** `--unused-for 1,000h --delete` removed a file that was two hours old.

**Cause.** The parser takes a comma for a decimal mark. By reading, `1.000h` and `1.000G` were also a thousand times less than much of Europe means, and `snapshot schedule --every` had a parser of its own, which took `6M` for minutes.

**Mend.** Every age, size and count goes through one check (`commands/values.rs`). It refuses a comma, a space within a number, and a point that could mark thousands, and says why. A size or count with a fraction needs a unit. Rates and other plain numbers take only digits, as before.

**Cost.** `1.125T` must be written as `1.1250T`.

**Test.** `a_number_that_countries_read_differently_is_refused`.
