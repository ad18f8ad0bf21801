# W5: nodes used the time zone rules of their own JDKs

Found by a model, as a tester.

Two JDKs gave two answers at one version. Skipline now includes its rules, and nodes with others cannot join
([design](../time-zone-rules.md)). Updating them takes a full stop. Test: `TimeZoneRulesTest`.
