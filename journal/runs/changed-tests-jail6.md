# A test that changed with the fix of break-jail6-1

| test | change | reason |
| --- | --- | --- |
| `TestAPrivateMappingShowsWhatASharedOneHasStored` | Its case is unchanged, but is now `TestKnownBugAWritablePrivateMappingMissesWhatASharedOneHasStored`, and expected to fail. An ordinary test has the same case with a read-only mapping. | The test was right. Its fix gave a worse wrong answer, and was [undone in part](../bugs/break-jail6-1-private-page-lost-its-bytes.md). |
