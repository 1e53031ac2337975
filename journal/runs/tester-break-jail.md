# An attempt to break the jail's fixes

Tested on 9232a38. The reproductions of jail-1, 2, 4, 5, 7 to 10 and 13 to 19, known-9, and clients-1, 2, 3 and 10 pass. That of clients-9 still shows its two open members.
48 members of four new programs were compared with native runs. Two long programs with racing threads and clocks gave the same roots on two workers and on a trusted replay,
one of them through three restarts. A flipped bit was named at its step in both. The finds are break-jail-1 to 4 in journal/bugs.

Not tried: a hostile executable against the checking translation, new cases of a forgotten `SAVE`, `verify` on such evidence, the order of an output's files, and an Intel processor.

## The second fixes

Another tester, on e68189ea, reran the reproductions of jail-4, jail-10, break-jail-2 to 4, break-labs-4, clients-9, clients2-5 and clients2-9, which pass. It ran 107 members of 15 new programs, in C, C++,
Fortran, Rust, Go, Python and Perl, with the variables of a cluster's login. It compared each with a native run and with ace4183. Only the program that makes rare system calls differed silently.
The finds are break-jail2-1 to 5 in journal/bugs.

[A later tester](tester-break-steps.md) tried the first two of these. Not tried: a hostile whole executable, a hostile step function together with a restart, a lab with more than 256 variables, a user other than root, and an Intel processor.

Just after c21428b5 it ran most of them again, with the same differences. Three more programs, which use the x87's remainders, functions and exceptions, were as at home. The check of the x87's codes was read, but not attacked.
