//! The abbreviations of time zones that PostgreSQL knows by default (`pg_timezone_abbrevs`).

use tidemark_base::Result;

use super::Zone;

/// By minutes east of Greenwich.
const FIXED: &[(i32, &str)] = &[
    (-600, "HST TAHT"),
    (-570, "MART"),
    (-540, "AKST GAMT"),
    (-480, "AKDT PST"),
    (-420, "MST PDT"),
    (-360, "CST GALT MDT"),
    (-300, "ACT CDT COT EST PET"),
    (-240, "AMT AST BOT EDT"),
    (-210, "NFT NST"),
    (-180, "ADT BRA BRT CLST GFT PMST PYST UYT WGT"),
    (-150, "NDT"),
    (-120, "BRST FNT PMDT UYST WGST"),
    (-60, "AZOT EGT FNST"),
    (0, "AZOST EGST GMT UCT UT UTC WET Z ZULU"),
    (60, "BST CET MET MEZ WAT WETDST"),
    (120, "BDST CEST CETDST EET IST MEST MESZ METDST SAST"),
    (180, "EAT EEST EETDST FET IDT"),
    (210, "IRT"),
    (240, "MSD MUT RET SCT"),
    (270, "AFT"),
    (300, "MUST MVT PKT TFT TJT UZT"),
    (345, "NPT"),
    (360, "ALMT BDT BTT KGST PKST UZST XJT YEKST"),
    (390, "MMT"),
    (420, "ALMST CXT ICT WAST"),
    (480, "AWST BNT BORT CCT HKT MYT PHT WADT"),
    (525, "ACWST"),
    (540, "AWSST JAYT JST KST PWT ULAST WDT"),
    (570, "ACST CAST"),
    (600, "AEST CHUT DDUT KDT LIGT MPT PGT TRUT YAPT"),
    (630, "ACDT ACSST CADT LHST SADT"),
    (660, "AEDT AESST PONT VUT"),
    (720, "FJT GILT MHT NZST NZT TVT WAKT WFT"),
    (765, "CHAST"),
    (780, "FJST NZDT TOT"),
    (825, "CHADT"),
];

/// Those whose offset has changed over the years.
const CHANGING: &str = "AMST ANAST ANAT ARST ART AZST AZT CKT CLT DAVT EASST EAST FKST FKT GEST \
    GET GYT IOT IRKST IRKT KGT KOST KRAST KRAT LHDT LINT LKT MAGST MAGT MAWT \
    MSK NOVST NOVT NUT OMSST OMST PETST PETT PYT SGT TKT TMT ULAT VET VLAST \
    VLAT VOLT YAKST YAKT YEKT";

impl Zone {
    /// The offset that an abbreviation stands for all year, even where a zone has the same name.
    pub(crate) fn abbreviated(name: &str) -> Result<Option<Self>> {
        let has_name = |list: &str| list.split(' ').any(|known| known.eq_ignore_ascii_case(name));
        match FIXED.iter().find(|(_, names)| has_name(names)) {
            None if has_name(CHANGING) => Err(crate::refusal(
                format!("the time zone abbreviation {name}"),
                "name a zone, such as Europe/Moscow",
            )),
            found => Ok(found.map(|(minutes, _)| Self::Fixed { seconds_east: minutes * 60 })),
        }
    }
}
