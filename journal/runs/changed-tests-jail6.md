# A test that changed with the fix of break-jail6-1

| test | change | reason |
| --- | --- | --- |
| `TestAPrivateMappingShowsWhatASharedOneHasStored` | Its case is unchanged, but is now `TestKnownBugAWritablePrivateMappingMissesWhatASharedOneHasStored`, and expected to fail. An ordinary test has the same case with a read-only mapping. | The test was right. Its fix gave a worse wrong answer, and was [undone in part](../bugs/break-jail6-1-private-page-lost-its-bytes.md). |

An independent tester checked this on 6b6bf19e, and accepts it. The case and the bytes that it wants are unchanged, and it still fails, with `"0 1"`. It is **not as strict**, since a test that is expected to fail guards nothing:
this is a fix that was undone, and no wrong test that was replaced. That was right, because the fix lost bytes that a program had written, which 00d50ebd kept, and the old test came only after that release.
The README has the bug again, and the two ordinary tests that guard what is kept pass.
