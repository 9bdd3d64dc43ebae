# Seeded tests under other draws

A minority that has claimed the share can report a replacement saved while the majority confirms the first content. Salt 19 of `TestGetConfirmsNoReplacedContentUnderRandomCuts` showed that.
