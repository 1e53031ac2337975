An independent tester attacked the second fix of sim-2 and leads6-1 to leads6-4, on d9bff624 and 3dc9a6f5, and found no bug. Each fix's file says what was tried.
Its verdicts on the changed tests are in changed-tests-evidence3.md. The wait in the script of blobs-7 is 90 s again.
Leads that were not run: one lent machine as both parties that clear a colluders' result, and an owner that is resumed, spared again, and suspended by the verdict on its first result.
