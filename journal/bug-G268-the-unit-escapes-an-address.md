# G268. A server's unit cannot take an IPv6 address

State: mended

**How it showed.** The instance `[::1]:7100` reached the server as `\x5b::1\x5d:7100`.

**Cause.** The unit passed `%i`, which stays escaped.

**Mend.** It passes `%I`. That also turns a bare `-` into `/`, which would have broken every unit named after a host such as `mds-1`. So the server turns those back.

**Test.** `a_server_is_given_its_address_unescaped` reads the unit, and `a_hyphen_in_an_instances_name_is_given_back` tries the server. The unit was not run under systemd.

**Cost.** None.
